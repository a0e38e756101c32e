"""A paid payout to the treasury's `stake_address`, repeated after the lane has changed, gets 400 `invalid`. CONTROL=1 opens no lane."""

import os

from lib import Net, Shop, log, main, until


def test():
    net = Net()
    shop = Shop(net, funds=100_000)
    body = {"recipient": shop.get("treasury")["stake_address"], "amount": "255"}
    payout = shop.post("payouts", body, "depth-1")
    assert shop.get(f"payouts/{payout['id']}?wait=30")["status"] == "confirmed"
    if not os.environ.get("CONTROL"):
        shop.post("treasury/open-lane", {"closing": 0})
        until(lambda: shop.get("treasury")["lane"] == 1)
    again = shop.call("POST", "payouts", body, "depth-1")
    log(again.status_code, again.text[:260])
    return not again.ok


main(test)
