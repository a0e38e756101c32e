"""A statement under dated=recorded, asked for as its period ends, lacks lines that it later has.

An importer asks for each period as soon as it has ended. To make it likely, the other of two instances is paused for 0.8 s at that moment.
MODE=plain has one instance, SQLite and no pause, and shows it in about one period of fifty. DELAY=1.5 asks later: the control.
"""

import csv
import datetime
import io
import os
import random
import threading
import time

from lib import Net, Postgres, Shop, lantern, log, main, path


def test():
    delay = float(os.environ.get("DELAY", 0.002))
    pauses = os.environ.get("MODE") != "plain"
    net = Net()
    shop = Shop(net, instances=2, database=Postgres("books", 16501).url, table=Postgres("log", 16502).url) if pauses else Shop(net)
    link = shop.post("deposit-links", {"customer": "alice"})["id"]
    stop = threading.Event()
    open(path("rows.csv"), "w").write("address,amount,reference\n" + f"{shop.address},1.00,{link}\n" * 300)

    def deposit(wallet):
        while not stop.is_set():
            lantern(
                "payout",
                path("rows.csv"),
                "--id",
                os.urandom(4).hex(),
                "--wallet",
                wallet,
                "--stake-up-to",
                "2.55",
                "--yes",
                "--not-paid-before",
            )
            time.sleep(0.2)

    threading.Thread(target=deposit, args=[path("net/wallets/faucet")], daemon=True).start()

    def stamp(second):
        return datetime.datetime.utcfromtimestamp(second).isoformat()

    def statement(second):
        text = shop.get(f"statement.csv?dated=recorded&from={stamp(second - 1)}&until={stamp(second)}")
        return list(csv.DictReader(io.StringIO(text)))

    time.sleep(3)
    for count in range(1, int(os.environ.get("PERIODS", 80)) + 1):
        end = int(time.time() + 0.4) + 1
        if pauses:
            time.sleep(end - 0.05 - random.random() * 0.3 - time.time())
            shop.instances[1].pause()
            threading.Timer(0.8, shop.instances[1].resume).start()
        time.sleep(max(0, end + delay - time.time()))
        then = statement(end)
        time.sleep(1 if pauses else 0.5)
        later = statement(end)
        if later != then:
            log(f"period {count}, until {stamp(end)}: {len(then)} deposits, and later {len(later)}")
            return True
    log(f"none of {count} ended periods changed")
    return False


main(test)
