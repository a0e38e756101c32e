"""Z2019. Z1832 again, if the shop cancels its overdue invoices during the outage: `refund_late` sends back money that was paid in time,
and the payer's receipt no longer makes the invoice `overlooked`.

CONTROL=1 lets them expire.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from lib import Net, Shop, lantern, log, main, path


def test():
    net = Net(gateways=2, indexer=True)
    shop, wallets = Shop(net, funds=1000, top="refund_late = true"), [path(f"w{i}") for i in range(8)]
    for wallet in wallets:
        net.bank.pay(lantern("wallet", "create", "--test", "--wallet", wallet)["address"], 1_000_000)

    for _ in range(5):
        sales, end = [], time.time() + 1.5

        def buy(wallet):
            while time.time() < end:
                invoice = shop.post("invoices", {"amount": "100", "expires_in": 3})
                receipt = lantern("pay", shop.address, "1.00", "--reference", invoice["id"], "--wallet", wallet, check=False)
                if "certificate" in receipt and receipt["certificate"]["header"]["issued"] < invoice["expires_at"]:
                    sales.append((invoice["id"], receipt))

        buyers = ThreadPoolExecutor(8).map(buy, wallets)
        time.sleep(0.8)
        for validator in net.validators[:2]:
            validator.pause()
        time.sleep(6)
        if not os.environ.get("CONTROL"):
            for invoice in shop.get("invoices?status=open"):
                shop.call("POST", f"invoices/{invoice['id']}/cancel")
        time.sleep(1)
        for validator in net.validators[:2]:
            validator.resume()
        list(buyers)
        time.sleep(8)
        late = sum(shop.get(f"invoices/{id}")["status"] == "expired" for id, _ in sales)
        for _, receipt in sales:
            shop.post("receipts", receipt)
        invoices = [shop.get(f"invoices/{id}") for id, _ in sales]
        refunded = [(it["exception"], it["refunded"]) for it in invoices if it["refunded"] != "0"]
        log(f"of {len(sales)} with a receipt that is in time, {late} closed unpaid. Refunded: {refunded}")
        if refunded:
            return True
    return False


main(test)
