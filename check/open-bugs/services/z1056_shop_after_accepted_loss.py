"""After `--accept-loss`, the ledger lacks a payment whose receipt the shop's service holds. The service compares its books with a
quorum that shows less, and says that they agree.

CONTROL=1: the receipt is delivered by hand."""

import json
import os
import shutil
import time

from lib import Net, Shop, lantern, log, main, now, path, session, until


def test():
    net = Net()
    shop = Shop(net, funds=1000)
    payer, v = net.payer(), net.validators
    store, config = (lambda i: path(f"net/validators/{i}/store")), (lambda i: path(f"net/validators/{i}/validator.toml"))
    time.sleep(2)
    v[0].kill()
    shutil.copytree(store(0), path("backup"))
    v[0].start()
    time.sleep(2)
    invoice = shop.post("invoices", {"amount": "50000"}, "order")["id"]
    receipt = payer.pay(shop.address, 50000, invoice)
    until(lambda: shop.get("invoices/" + invoice)["status"] == "paid")
    time.sleep(4)
    for i in range(4):
        v[i].kill()
        shutil.rmtree(store(i))
    shutil.copytree(path("backup"), store(0))
    lantern("recover", "--config", config(0))
    for it in v:
        it.start()
    time.sleep(15)
    for i in range(4):
        v[i].kill()
        lantern("recover", "--accept-loss", "--config", config(i))
        v[i].start()
    time.sleep(5)
    until(lambda: session().get(net.urls[0] + "/ready").ok, 90)
    if os.environ.get("CONTROL"):
        json.dump(receipt, open(path("old.json"), "w"))
        lantern("deliver", path("old.json"))
    time.sleep(70)
    books, quorum, health = int(shop.get("treasury")["balance"]), net.balance(shop.address), session().get(shop.urls[0] + "/health")
    log(
        "the books:",
        books,
        "| a quorum:",
        quorum,
        "| /health:",
        health.text.strip(),
        "| compared",
        now() - shop.get("account")["reconciled_at"],
        "ms ago",
    )
    return books != quorum and health.ok


main(test)
