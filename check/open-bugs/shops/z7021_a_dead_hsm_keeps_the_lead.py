"""Z7021. Of two instances, the one whose HSM has failed keeps the lead, so no payout goes, though the other could sign. Needs softhsm2."""

import os
import time

from rig import Net, Postgres, Shop, control, hsm, log, main, path, until, web, within


def test():
    net, books, table = Net(), Postgres("books", 16501), Postgres("log", 16502)
    shop, payee = Shop(net, instances=2, database=books.url, table=table.url, funds=100_000, **hsm(2)), net.payer(10).address

    def leads(i):
        return "lantern_merchant_leader 1" in shop.get("metrics", at=i)

    def withdraw(key, at):
        return shop.post("payouts", {"recipient": payee, "amount": "500"}, key, at=at)["id"]

    def is_paid(id, at, seconds):
        return bool(within(seconds, lambda: shop.get("payouts/" + id, at=at)["status"] == "confirmed"))

    until(lambda: leads(0) != leads(1), 20, "one leader")
    leader = int(leads(1))
    other = 1 - leader
    control(is_paid(withdraw("before", other), other, 20), "a payout goes while both HSMs work")

    os.rename(path(f"tokens{leader}"), path("away"))
    id = withdraw("during", other)
    paid = is_paid(id, other, 60)
    log(
        "60 s after the leader's HSM failed:",
        {k: shop.get("payouts/" + id, at=other)[k] for k in ("status", "problem")},
        "leaders:",
        leads(0),
        leads(1),
        "its /ready:",
        web().get(shop.urls[leader] + "/ready").status_code,
    )

    shop.instances[leader].kill()
    began = time.time()
    control(is_paid(id, other, 20), "the other instance can sign")
    log(f"paid {time.time() - began:.1f} s after that instance was killed")
    return not paid


main(test)
