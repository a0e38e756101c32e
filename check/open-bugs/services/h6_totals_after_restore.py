"""After a restore, /v1/account and /v1/events answer 200 from the old books, while other routes say catching_up.

Two instances on PostgreSQL, with logs in files. The second is down when the backup is restored. CONTROL=1 restores nothing.
"""

import os
import time

from lib import Net, Postgres, Shop, log, main, session, until


def test():
    net = Net()
    pg = Postgres("books", 16501)
    shop = Shop(net, instances=2, database=pg.url)
    payer = net.payer()
    pg.backup("backup")
    first, second = shop.instances
    first.kill()
    time.sleep(6)
    for _ in range(5):
        invoice = shop.post("invoices", {"amount": "1000"}, at=1)
        payer.pay(shop.address, 1000, invoice["id"])
        assert shop.get(f"invoices/{invoice['id']}?wait=30", at=1)["status"] == "paid"
    before = shop.get("account", at=1)["received"], len(shop.get("events", at=1))
    log("before: received and events", before)
    second.kill()
    if not os.environ.get("CONTROL"):
        pg.restore("backup")
    first.start()
    until(lambda: session().get(shop.urls[0] + "/ready", timeout=2).ok)
    time.sleep(5)
    account, events, payments = (shop.call("GET", route) for route in ("account", "events", "payments"))
    log("state:", shop.get("treasury")["state"], "| payments:", payments.status_code)
    log(
        "account:",
        account.status_code,
        {name: account.json().get(name) for name in ("received", "payments", "missing")},
        "| events:",
        events.status_code,
        events.text[:80],
    )
    return (account.ok and account.json()["received"] != before[0]) or (events.ok and len(events.json()) < before[1])


main(test)
