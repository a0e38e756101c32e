"""The service comes back from an outage with its clock an hour slow, and the clock is then set. What it recorded meanwhile is dated by
that clock for good: a late payment pays its invoice, and both payments join a period that was closed. CONTROL=1 has a right clock."""

import csv
import io
import os
import time

from lib import Net, Shop, log, main, until


def test():
    net = Net()
    shop = Shop(net, funds=100)
    it = shop.instances[0]
    plain = it.argv
    edge = time.strftime("%Y-%m-%dT%H:%M", time.gmtime(time.time() - 600))

    def lines(query):
        return [row["amount"] for row in csv.DictReader(io.StringIO(shop.get("statement.csv?" + query))) if row["type"] != "opening"]

    def periods(side):
        return {dated: lines(f"{side}={edge}&dated={dated}") for dated in ("made", "recorded")}

    before = periods("until")
    link = shop.post("deposit-links", {"customer": "alice"})
    invoice = shop.post("invoices", {"amount": "1000", "expires_in": 2})
    it.kill()
    time.sleep(6)
    net.bank.pay(shop.address, 50_000, link["id"])
    issued = net.bank.pay(shop.address, 1000, invoice["id"])["certificate"]["header"]["issued"]
    if not os.environ.get("CONTROL"):
        it.argv = ["faketime", "--exclude-monotonic", "-m", "-f", "-1h"] + plain
    it.start()
    until(lambda: len(shop.get("payments")) == 3)
    it.kill()
    time.sleep(1)
    it.argv = plain
    it.start()
    shop.healthy()
    final = shop.get(f"invoices/{invoice['id']}?wait=10")
    log("paid", issued - invoice["expires_at"], "ms after the deadline, by its receipt:", final["status"], final["exception"])
    log("the closed period was", before, "and is", periods("until"))
    log("the period in which they were made:", periods("from"))
    return periods("until") != before or final["status"] == "paid"


main(test)
