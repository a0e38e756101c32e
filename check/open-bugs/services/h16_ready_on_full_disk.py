"""With its SQLite books on a full disk, the service refuses every write, and /ready says 200. CONTROL=1 leaves room."""

import glob
import os
import shutil
import subprocess
import time

from lib import Net, Shop, log, main, path, session


def test():
    net = Net()
    shop = Shop(net)
    shop.instances[0].kill()
    disk = path("disk")
    os.mkdir(disk)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "none", disk], check=True)
    try:
        config = path("shop0/merchant.toml")
        text = open(config).read()
        open(config, "w").write(text.replace('"merchant.db"', f'"{disk}/merchant.db"'))
        for file in glob.glob(path("shop0/merchant.db*")):
            shutil.move(file, disk)
        shop.instances[0].start()
        shop.healthy()
        if not os.environ.get("CONTROL"):
            subprocess.run(["dd", "if=/dev/zero", f"of={disk}/filler", "bs=4k"], capture_output=True)
        seen = []
        for _ in range(20):
            time.sleep(1)
            seen.append((shop.call("POST", "invoices", {"amount": "100"}).status_code, session().get(shop.urls[0] + "/ready").status_code))
        log("(a new invoice, /ready):", seen)
        return all(write >= 500 and ready == 200 for write, ready in seen[-10:])
    finally:
        shop.instances[0].kill()
        subprocess.run(["umount", disk])


main(test)
