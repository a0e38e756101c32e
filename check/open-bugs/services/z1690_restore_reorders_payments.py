"""Two instances with their send logs in files. Invoices are paid in full, and then get a little more. PostgreSQL is restored, with both
logs whole. Some of those paid invoices are announced as `invoice.partial`, with the status `open`, and their `paid_at` changes.

CONTROL=1 has one instance.
"""

import os
import time

from lib import Hooks, Net, Postgres, Shop, log, main, until


def test():
    net, hooks, pg = Net(), Hooks(), Postgres("pg", 16501)
    shop, payer = Shop(net, instances=1 if os.environ.get("CONTROL") else 2, database=pg.url, hooks=hooks), net.payer()
    pg.backup("backup")
    for _ in range(160):
        invoice = shop.post("invoices", {"amount": "1000"})["id"]
        for amount in 1000, 300, 1000:
            payer.pay(shop.address, amount, invoice)
            time.sleep(0.05)

    def seen():
        until(lambda: len(shop.get("payments")) == 480)
        time.sleep(5)
        partial = [body["data"]["status"] for _, body in hooks.taken if body["type"] == "invoice.partial"]
        return {it["id"]: it["paid_at"] for it in shop.get("invoices")}, partial

    before, partial = seen()
    assert not partial
    until(lambda: pg.restore("backup", check=False).returncode == 0)
    time.sleep(3)
    shop.healthy()
    after, partial = seen()
    log("invoice.partial:", partial, "| paid_at changed for", sum(before[it] != after[it] for it in before), "of 160")
    return bool(partial) or before != after


main(test)
