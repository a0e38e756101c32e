"""Late money that is not yet refunded when the database is lost is never refunded, though the send log is whole.

CONTROL=1 only restarts the service.
"""

import glob
import os
import sqlite3
import time

from lib import Net, Shop, log, main, path


def test():
    net = Net()
    shop = Shop(net, top="refund_late = true", funds=1000)
    payer = net.payer()
    invoice = shop.post("invoices", {"amount": "1000"})
    shop.post(f"invoices/{invoice['id']}/cancel")
    time.sleep(1)
    shop.post("receipts", payer.pay(shop.address, 1000, invoice["id"]))
    shop.instances[0].kill()
    with sqlite3.connect(path("shop0/merchant.db")) as db:
        if db.execute("SELECT count(*) FROM payouts").fetchone()[0]:
            raise RuntimeError("it was refunded before the kill; run this again")
    db.close()
    if not os.environ.get("CONTROL"):
        [os.remove(it) for it in glob.glob(path("shop0/merchant.db*")) if os.path.isfile(it)]
    shop.instances[0].start()
    shop.healthy()
    time.sleep(10)
    found = shop.get("invoices/" + invoice["id"])
    log({name: found[name] for name in ("status", "exception", "received_late", "refunding", "refunded")})
    return found["refunded"] == "0"


main(test)
