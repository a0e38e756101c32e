"""After a restore of the database alone, an underpaid invoice's events say that nothing came, and then to wait.

CONTROL=1 only restarts the service.
"""

import os
import time

from lib import Hooks, Net, Shop, log, main, until


def test():
    net = Net()
    hooks = Hooks()
    shop = Shop(net, hooks=hooks)
    payer = net.payer()
    shop.backup("backup.db")
    hooks.up = False  # The shop's endpoint is down too, as when both share the machine that failed.
    invoice = shop.post("invoices", {"amount": "1000", "expires_in": 3})
    payer.pay(shop.address, 400, invoice["id"])
    until(lambda: shop.get("invoices/" + invoice["id"])["status"] == "expired")

    def show(bodies):
        return [(it["type"], it["data"]["status"], it["data"]["exception"], it["data"]["received"]) for it in bodies]

    before = show(it["body"] for it in shop.get("events"))
    log("events before:", before)
    if os.environ.get("CONTROL"):
        shop.instances[0].kill()
        shop.instances[0].start()
    else:
        shop.restore("backup.db")
    hooks.up = True
    until(lambda: len(hooks.taken) >= 2)
    time.sleep(3)
    after = show(it["body"] for it in shop.get("events"))
    log("events after: ", after)
    log("webhooks:     ", show(body for _, body in hooks.taken))
    return ("invoice.expired", "expired", "partial", "400") not in show(body for _, body in hooks.taken)


main(test)
