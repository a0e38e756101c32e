"""Two instances, logs in files, and PostgreSQL runs on elsewhere. One instance loses power while it takes invoices. When it is
back, it halts the whole treasury, though the guide says that such a reboot halts nothing. CONTROL=1 cuts the power at rest."""

import os
import random
import shutil
import threading
import time

import requests
from disks import Disk
from lib import Net, Postgres, Shop, log, main, path, until


def test():
    net = Net()
    pg = Postgres("books", 16501)
    disk = Disk(path("shop0"), 128)
    shop = Shop(net, instances=2, database=pg.url, funds=100_000)
    disk.sync()
    busy = threading.Event()

    def sell():
        while busy.wait():
            try:
                shop.call("POST", "invoices", {"amount": "100"}, timeout=2)
            except requests.RequestException:
                time.sleep(0.05)

    for _ in range(4):
        threading.Thread(target=sell, daemon=True).start()
    for cut in range(1, 41):
        busy.set()
        time.sleep(1 + random.random())
        if os.environ.get("CONTROL"):
            busy.clear()
            time.sleep(2)
        shop.instances[0].pause()
        busy.clear()
        disk.cut(shop.instances[0].kill)  # The processor stops no later than the disk.
        shutil.rmtree(path("shop0-witness"))
        os.mkdir(path("shop0-witness"))  # Memory is lost.
        shop.instances[0].start()
        until(lambda: shop.get("treasury")["state"] in ("signing", "halted"))
        treasury = shop.get("treasury", at=1)
        if treasury["state"] == "halted":
            id = shop.post("payouts", {"recipient": net.bank.address, "amount": "100"}, "w", at=1)["id"]
            log("cut", cut, "halted both:", treasury.get("halted"))
            log("a withdrawal after 35 s:", status := shop.get(f"payouts/{id}?wait=35", at=1, timeout=50)["status"])
            return status != "confirmed"
    return False


main(test)
