"""The statement of an ended period is given whole, with a closing balance, while the service knows that it lacks payments.

The service is down while a deposit comes and validators prune it. Its indexer is down when it comes back. CONTROL=1 leaves the indexer up.
"""

import csv
import datetime
import io
import os
import time

from lib import Net, Shop, lantern, log, main, path, session, units, until


def test():
    net = Net(indexer=True, options=["--checkpoint-bytes", 131072], validator_settings=lambda text: text.replace("17408", "4"))
    shop = Shop(net)
    payer = net.payer()
    link = shop.post("deposit-links", {"customer": "alice"})["id"]
    payer.pay(shop.address, 1000, link)
    until(lambda: shop.get("payments"))
    shop.instances[0].kill()
    payer.pay(shop.address, 50_000, link)
    end = datetime.datetime.utcfromtimestamp(int(time.time()) + 1).isoformat()
    open(path("rows.csv"), "w").write("address,amount\n" + f"{net.bank.address},0.01\n" * 5000)

    def pruned():
        lantern(
            "payout",
            path("rows.csv"),
            "--id",
            os.urandom(4).hex(),
            "--wallet",
            path("net/wallets/faucet"),
            "--stake-up-to",
            "2.55",
            "--yes",
            "--not-paid-before",
            check=False,
        )
        return session().get(f"{net.urls[0]}/v1/accounts/{payer.address}/receipts/1", timeout=30).status_code == 410

    until(pruned, 240)
    pruned()
    pruned()
    if not os.environ.get("CONTROL"):
        net.indexer.kill()
    net.gateways[0].kill()
    net.gateways[0].start()
    shop.instances[0].start()

    def closing():
        return list(csv.DictReader(io.StringIO(shop.get(f"statement.csv?until={end}&balances=true", timeout=60))))[-1]["amount"]

    until(lambda: shop.get("account")["missing"] != "0" or len(shop.get("payments")) == 2)
    answer = shop.call("GET", f"statement.csv?until={end}&balances=true")
    if not answer.ok and shop.get("account")["missing"] != "0":
        return False
    first = closing()
    log("closing", first, "| missing", shop.get("account")["missing"], "| a quorum says", net.balance(shop.address))
    if not net.indexer.alive():
        net.indexer.start()
    until(lambda: len(shop.get("payments")) == 2)
    log("with the indexer back, closing", closing())
    return units(first) != net.balance(shop.address)


main(test)
