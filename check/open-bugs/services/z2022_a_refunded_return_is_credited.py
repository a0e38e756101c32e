"""Z2022. A withdrawal comes back while the books know it only as `discovered`. It is unmatched, and is refunded. After a second lost
machine the request is repeated, and `deposit.received` credits the customer with that money, though the books have found the refund.

CONTROL=1 leaves the second loss out.
"""

import glob
import os
import shutil
import time

from lib import Hooks, Net, Shop, log, main, path, until


def test():
    net, hooks = Net(indexer=True), Hooks()
    exchange, shop = Shop(net, hooks=hooks, funds=100_000), Shop(net, name="other", port=16200, funds=100_000)

    def lose_the_machine(payouts):
        old = [it["id"] for it in exchange.get("treasury")["instances"]]
        exchange.instances[0].kill()
        for lost in glob.glob(path("shop0/hot/send-logs-*")) + glob.glob(path("shop0-witness/*")):
            shutil.rmtree(lost) if os.path.isdir(lost) else os.remove(lost)
        exchange.restore(f"backup{payouts}.db")
        for instance in old:
            exchange.post(f"treasury/instances/{instance}/retire")
        until(lambda: sum(it["amount"] == "3000" and it["status"] == "confirmed" for it in exchange.get("payouts")) == payouts)

    def refund(service):
        payment = until(lambda: [it for it in service.get("payments") if it["amount"] == "3000"])[0]
        made = service.post("refunds", {"payment": payment["id"]}, "refund")
        until(lambda: service.get(f"refunds/{made['id']}")["confirmed_at"], what="a refund")

    exchange.backup("backup1.db")
    request = {"recipient": shop.address, "amount": "3000", "customer": "alice"}
    exchange.get(f"payouts/{exchange.post('payouts', request, 'withdrawal')['id']}?wait=15")
    lose_the_machine(1)
    exchange.post("treasury/resume")
    refund(shop)
    until(lambda: [it for it in exchange.get("payments") if it["amount"] == "3000"])
    exchange.backup("backup2.db")
    refund(exchange)
    if not os.environ.get("CONTROL"):
        lose_the_machine(2)
    exchange.post("payouts", request, "withdrawal")
    time.sleep(5)
    deposits = [(body["data"]["customer"], body["data"]["amount"]) for _, body in hooks.taken if body["type"] == "deposit.received"]
    log("payouts:", [(it["kind"], it["amount"]) for it in exchange.get("payouts")], "| deposit.received:", deposits)
    return bool(deposits)


main(test)
