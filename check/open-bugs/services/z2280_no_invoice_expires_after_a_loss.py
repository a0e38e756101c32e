"""Validators accept the loss of a shop's latest payment, and its payer spends that slot again. No later invoice ever expires.

CONTROL=1 leaves the slot alone, so that the shop delivers the lost receipt again.
"""

import os
import re
import shutil
import time

from lib import Net, Shop, lantern, log, main, path, session, until


def config(i):
    return path(f"net/validators/{i}/validator.toml")


def store(i):
    return path(f"net/validators/{i}", re.search(r'(?m)^(?:data|store) = "(.*)"', open(config(i)).read())[1])


def start(net):
    [it.start() for it in net.validators + net.gateways]
    until(lambda: session().get(net.urls[0] + "/ready", timeout=2).ok, 90, "gateway")


def test():
    net = Net()
    shop, payer = Shop(net), net.payer()
    time.sleep(1)
    [it.kill() for it in net.validators + net.gateways]
    [shutil.copytree(store(i), path(f"backup{i}")) for i in range(4)]
    start(net)
    first = shop.post("invoices", {"amount": "1000"})
    payer.pay(shop.address, 1000, first["id"])
    until(lambda: shop.get(f"invoices/{first['id']}")["status"] == "paid")
    time.sleep(3)

    [it.kill() for it in shop.instances + net.validators + net.gateways]
    for i in range(4):
        shutil.rmtree(store(i))
        shutil.copytree(path(f"backup{i}"), store(i))
        lantern("recover", "--config", config(i))
    [it.start() for it in net.validators]
    time.sleep(3)
    [it.kill() for it in net.validators]
    [lantern("recover", "--accept-loss", "--config", config(i)) for i in range(4)]
    start(net)
    net.bank.pay(payer.address, 5)
    if not os.environ.get("CONTROL"):
        payer.next -= 1
        payer.pay(net.bank.address, 7)
    shop.instances[0].start()
    time.sleep(10)

    later = shop.post("invoices", {"amount": "5000000", "expires_in": 3})
    for _ in range(60):
        time.sleep(1)
        later = shop.get(f"invoices/{later['id']}")
        if later["status"] != "open":
            break
    log(later["status"], later["exception"], session().get(shop.urls[0] + "/health").text)
    log(later)
    return later["status"] == "open"


main(test)
