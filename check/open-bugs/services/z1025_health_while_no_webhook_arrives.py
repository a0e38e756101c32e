"""The shop's endpoint hangs while 3,000 withdrawals are confirmed. No webhook is taken, and /health stays 200.
CONTROL=1 makes 10 withdrawals, and /health then fails within two minutes."""

import os
import re
import socket
import time

from lib import Net, Shop, log, main, session, until


def test():
    class Hung:
        url = "http://127.0.0.1:16300/"

    socket.create_server(("127.0.0.1", 16300), backlog=4096)  # It never answers.
    net = Net()
    shop = Shop(net, hooks=Hung, funds=100_000_000)
    for batch, size in enumerate([10] if os.environ.get("CONTROL") else [1000] * 3):
        shop.post(
            "payouts/batch",
            [{"idempotency_key": f"{batch}-{i}", "payout": {"recipient": net.bank.address, "amount": "1"}} for i in range(size)],
        )
    until(lambda: not shop.get("payouts?pending=true&limit=1"), 90)
    began = time.time()
    while time.time() < began + 180:
        time.sleep(2)
        health = session().get(shop.urls[0] + "/health")
        if "ebhook" in health.text:
            log(f"/health fails after {time.time() - began:.0f} s")
            return False
    events = shop.all("events", "number")
    log(
        "after 180 s, /health is",
        health.status_code,
        re.findall(r"(?m)^lantern_merchant_(?:webhooks|healthy).*", shop.get("metrics")),
        "delivered:",
        sum(bool(it["delivered_at"]) for it in events),
        "of",
        len(events),
        "most attempts:",
        max(it["attempts"] for it in events),
    )
    return health.ok


main(test)
