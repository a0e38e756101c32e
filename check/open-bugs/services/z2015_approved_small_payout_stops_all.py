"""Z2015. While no quorum answers, a withdrawal of less than the reserve, to a new account, is taken. If the day's limit makes it await
approval, nobody ever asks whether that account is open. Once approved it is signed, validators refuse it, and no later payout is paid.

CONTROL=1 leaves the pause out.
"""

import os
import time

from lib import Net, Payer, Shop, log, main


def test():
    net = Net(options=["--reserve", "5.00"])
    shop = Shop(net, funds=100_000, tail='[limits]\nper_day = "10000"', keys={"boss": "read,approve"})
    known, new = net.payer(1000).address, Payer(net).address
    first = shop.post("payouts", {"recipient": known, "amount": "9900"}, "first")
    assert shop.get(f"payouts/{first['id']}?wait=15")["status"] == "confirmed"

    paused = [] if os.environ.get("CONTROL") else net.validators[:2]
    for validator in paused:
        validator.pause()
    answer = shop.call("POST", "payouts", {"recipient": new, "amount": "499"}, "small", timeout=50)
    for validator in paused:
        validator.resume()
    log("the small one:", answer.status_code, answer.json().get("status"), answer.json().get("problem") or answer.json().get("detail"))
    time.sleep(8)
    if answer.ok:
        small = answer.json()["id"]
        log("approval:", shop.call("POST", f"payouts/{small}/approve", key="boss").status_code)
        time.sleep(2)

    later = shop.post("payouts", {"recipient": known, "amount": "50"}, "later")
    later = shop.get(f"payouts/{later['id']}?wait=45", timeout=60)
    log("a later one:", later["status"], later["problem"])
    if answer.ok:
        state = shop.get(f"payouts/{small}")
        log("the small one:", state["status"], state["problem"])
        log("cancel:", shop.call("POST", f"payouts/{small}/cancel").text)
        log("treasury:", shop.get("treasury")["state"])
    return later["status"] != "confirmed"


main(test)
