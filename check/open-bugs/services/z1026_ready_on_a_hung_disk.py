"""Two instances on PostgreSQL. The disk of one's send log hangs (strace holds its syncs). It answers no request, and its /ready
says 200 throughout, so a load balancer keeps it. CONTROL=1 makes the syncs fail instead, and /ready says 503."""

import os
import threading
import time

import requests
from disks import inject
from lib import Net, Postgres, Shop, log, main, session


def test():
    net = Net()
    pg = Postgres("books", 16501)
    shop = Shop(net, instances=2, database=pg.url, funds=100_000)
    id = shop.post("invoices", {"amount": "100"})["id"]
    time.sleep(2)
    i = int("lantern_merchant_leader 1" in shop.get("metrics", at=1))
    threading.Thread(
        target=inject,
        args=(shop.instances[i], "fsync,fdatasync", "error=EIO" if os.environ.get("CONTROL") else "delay_enter=300s", 90),
        daemon=True,
    ).start()
    time.sleep(1)

    def status(*args, **options):
        try:
            return shop.call(*args, timeout=3, **options).status_code
        except requests.RequestException:
            return "no answer"

    seen, end = [], time.time() + 60
    while time.time() < end:
        seen.append(
            (
                status("POST", "invoices", {"amount": "100"}, at=i),
                status("GET", "invoices/" + id, at=i),
                session().get(shop.urls[i] + "/ready", timeout=20).status_code,
            )
        )
        time.sleep(1)
    log("(a new invoice, an old one, /ready):", {it: seen.count(it) for it in seen})
    payout = shop.post("payouts", {"recipient": net.bank.address, "amount": "100"}, "w", at=1 - i)["id"]
    log("a withdrawal at the other:", shop.get(f"payouts/{payout}?wait=10", at=1 - i)["status"])
    return all(write != 200 and ready == 200 for write, _, ready in seen[-3:])


main(test)
