"""After a restore with every log whole, withdrawals are announced as `payout.discovered`, and never as `payout.confirmed`.

Two instances, with logs in files. A lane has opened since the backup, and the instance that did not sign starts first.
The shop's endpoint is down from the backup until the restore. CONTROL=1 opens no lane.
"""

import collections
import os
import time

from lib import Hooks, Net, Postgres, Shop, log, main, until


def test():
    net = Net(indexer=True)
    hooks = Hooks()
    pg = Postgres("books", 16501)
    shop = Shop(
        net, instances=2, database=pg.url, hooks=hooks, funds=100_000, tail='[limits]\nper_payout = "500"', keys={"finance": "approve"}
    )
    payer = net.payer()
    first, second = shop.instances
    time.sleep(2)
    pg.backup("backup")
    hooks.up = False
    rows = [{"idempotency_key": f"w{n}", "payout": {"recipient": payer.address, "amount": "100", "customer": "alice"}} for n in range(20)]
    second.kill()
    time.sleep(7)
    ids = [it["payout"]["id"] for it in shop.post("payouts/batch", rows)]
    large = shop.post("payouts", {"recipient": payer.address, "amount": "900"}, "large")["id"]
    shop.post(f"payouts/{large}/approve", key="finance")
    until(lambda: not shop.get("payouts?pending=true"))
    if not os.environ.get("CONTROL"):
        shop.post("treasury/open-lane", {"closing": 0})
        until(lambda: shop.get("treasury")["lane"] == 1)
    first.kill()
    pg.restore("backup")
    hooks.up = True
    second.start()
    time.sleep(10)
    first.start()
    shop.healthy()
    time.sleep(5)

    def count(bodies):
        return dict(collections.Counter((it["type"], it["data"]["customer"]) for it in bodies if it["data"].get("id") in ids))

    hooked = count(body for _, body in hooks.taken)
    log("payouts:", dict(collections.Counter((it["kind"], it["status"]) for it in shop.get("payouts") if it["id"] in ids)))
    log("the payout that finance approved has approved_by:", shop.get("payouts/" + large)["approved_by"])
    log("webhooks:", hooked, "| events:", count(it["body"] for it in shop.get("events")))
    return hooked.get(("payout.confirmed", "alice"), 0) < len(ids)


main(test)
