"""An instance whose gateway has lost its quorum goes on leading, so the other one, which could pay, never takes over.

Each instance uses its own site's gateway. The first site is cut off from two validators of four. CONTROL=1 kills its gateway instead.
"""

import os
import re
import shutil
import time

from lib import Net, Postgres, Shop, log, main, path, relay, session


def test():
    net = Net(gateways=2)
    payer = net.payer()
    pg = Postgres("books", 16501)
    table = Postgres("log", 16502)
    shop = Shop(net, instances=2, database=pg.url, table=table.url, funds=100_000)
    peers = open(path("net/network/peers.toml")).read()
    ports = re.findall(r'"127.0.0.1:(\d+)"', peers)
    relays = []
    for site in (0, 1):
        folder, text = path(f"site{site}"), peers.replace(f'    "{net.urls[1 - site]}",\n', "")
        shutil.copytree(path("net/network"), folder)
        for n in (2, 3) if site == 0 else ():
            relays.append(relay(16600 + n, int(ports[n]), 0))
            text = text.replace(":" + ports[n], f":{16600 + n}")
        open(folder + "/peers.toml", "w").write(text)
        for proc, config in (
            (net.gateways[site], f"net/gateways/{site}/gateway.toml"),
            (shop.instances[site], f"shop{site}/merchant.toml"),
        ):
            text = re.sub(r"(?m)^network = .*$", f'network = "{folder}"', open(path(config)).read())
            open(path(config), "w").write(text)
            proc.kill()
            proc.start()
    time.sleep(3)
    shop.healthy()

    def withdraw(key, seconds):
        began = time.time()
        payout = shop.post("payouts", {"recipient": payer.address, "amount": "100"}, key, at=1)
        status = shop.get(f"payouts/{payout['id']}?wait={seconds}", at=1, timeout=70)["status"]
        log(key, "is", status, f"after {time.time() - began:.1f} s")
        return status

    assert withdraw("before", 30) == "confirmed"
    for it in [net.gateways[0]] if os.environ.get("CONTROL") else relays:
        it.kill()
    time.sleep(3)
    if not os.environ.get("CONTROL"):
        log("gateways' /ready:", [session().get(url + "/ready").status_code for url in net.urls])
    return withdraw("during", 60) != "confirmed"


main(test)
