"""An invoice is cancelled during a short outage. Reads then show it unpaid, but `refund_late` never returns a price that comes later.

CONTROL=1 has no outage.
"""

import os
import time

from lib import Net, Shop, log, main


def test():
    net = Net()
    shop, payer = Shop(net, top="refund_late = true", funds=100_000), net.payer()
    invoice = shop.post("invoices", {"amount": "1000"})
    if not os.environ.get("CONTROL"):
        net.gateways[0].pause()
    shop.post(f"invoices/{invoice['id']}/cancel")
    net.gateways[0].resume()
    time.sleep(15)
    shop.healthy()
    before = net.balance(payer.address)
    payer.pay(shop.address, 1000, invoice["id"])
    time.sleep(30)
    log(shop.get(f"invoices/{invoice['id']}"), before, net.balance(payer.address))
    return net.balance(payer.address) < before


main(test)
