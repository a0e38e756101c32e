"""Books that lack a payment are upgraded. No statement is then given, even of a period that was whole before that payment was made.

CONTROL=1 has this build throughout. Needs $LANTERN_BASE_BIN.
"""

import datetime
import os
import time

import lib
from lib import Net, Shop, lantern, log, main, path, session, until


def test():
    net = Net(options=["--checkpoint-bytes", 131072], validator_settings=lambda text: text.replace("18432", "4"))
    new = lib.LANTERN
    if not os.environ.get("CONTROL"):
        lib.LANTERN = os.environ["LANTERN_BASE_BIN"] + "/lantern"
    shop = Shop(net)
    lib.LANTERN, service = new, shop.instances[0]
    payer = net.payer()
    link = shop.post("deposit-links", {"customer": "alice"})["id"]
    payer.pay(shop.address, 1000, link)
    until(lambda: shop.get("payments"))
    end = datetime.datetime.utcfromtimestamp(int(time.time()) + 1).isoformat()
    later = time.time() * 1000 + 1000
    until(lambda: (shop.get("account")["reconciled_at"] or 0) > later)
    service.kill()
    payer.pay(shop.address, 50_000, link)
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
    net.gateways[0].kill()
    net.gateways[0].start()
    service.start()
    until(lambda: shop.get("account")["missing"] != "0")
    shop.get(f"statement.csv?until={end}")
    service.kill()
    service.argv[0] = new
    service.start()
    time.sleep(8)
    answers = [shop.call("GET", f"statement.csv?dated=made&until={it}").status_code for it in (end, "2020-01-01")]
    log("until then, and until 2020:", answers)
    return answers != [200, 200]


main(test)
