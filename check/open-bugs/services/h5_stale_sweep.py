"""An automatic sweep is fixed before it is signed. A payout that is approved in between leaves it stuck, and it later takes the refill.

No fault is needed. The gateway is 40 ms away. CONTROL=1 approves the payout a few seconds before the deposit instead.
MODE=restore then restores the database, and asks for that sweep.
"""

import os
import threading
import time

from lib import Net, Shop, log, main, path, relay, session, until


def test():
    net = Net()
    cold, payer = net.payer(1000), net.payer()
    relay(16010, 16000, 0.02)
    peers = path("net/network/peers.toml")
    text = open(peers).read()
    open(peers, "w").write(text.replace(":16000", ":16010"))
    shop = Shop(
        net,
        funds=50_000,
        keys={"backend": "payouts,read", "finance": "approve,read"},
        tail=f'[limits]\nper_payout = "10000"\n[cold]\naccount = "{cold.address}"\nsweep_above = "100000"\nsweep_down_to = "20000"',
    )
    shop.backup("backup.db")
    stop = threading.Event()

    def withdraw():
        while not stop.is_set():
            shop.post("payouts", {"recipient": payer.address, "amount": "1"}, os.urandom(8).hex(), key="backend")

    for _ in range(2):
        threading.Thread(target=withdraw, daemon=True).start()
    for attempt in range(10):
        large = shop.post("payouts", {"recipient": payer.address, "amount": "30000"}, f"large-{attempt}", key="backend")

        def approve():
            return shop.post(f"payouts/{large['id']}/approve", key="finance")

        if os.environ.get("CONTROL"):
            approve()
            time.sleep(3)
        count = len(shop.get("payouts?kind=sweep"))
        payer.pay(shop.address, 150_000)
        until(lambda: len(shop.get("payouts?kind=sweep")) > count, pause=0.005)
        approve()
        time.sleep(3)
        sweep = shop.get("payouts?kind=sweep")[-1]
        log("attempt", attempt, "sweep of", sweep["amount"], "is", sweep["status"], sweep["problem"] or "")
        if sweep["status"] == "awaiting_funds":
            break
        payer.pay(shop.address, 30_000)
        until(lambda: shop.get("payouts/" + large["id"])["status"] == "confirmed")
    else:
        return False
    stop.set()
    time.sleep(3)
    log("health:", session().get(shop.urls[0] + "/health").text.strip(), "| balance", net.balance(shop.address), "| sweep_above is 100000")
    if os.environ.get("MODE") == "restore":
        shop.restore("backup.db")
        shop.get("payouts?limit=1")
        answers = [shop.call("GET", route + sweep["id"]).status_code for route in ("payouts/", "payouts?after=")]
        log("after a restore, that sweep by its id, and the list after it:", answers)
        return 404 in answers
    top_up = int(sweep["amount"]) - net.balance(shop.address) + 100
    payer.pay(shop.address, top_up)
    until(lambda: shop.get("payouts/" + sweep["id"])["status"] == "confirmed")
    left = net.balance(shop.address)
    log(f"after {top_up} more came in, the sweep went, and left {left}; sweep_down_to is 20000")
    return left < 20_000


main(test)
