"""One validator of four has a vault, which goes away. Its file system is a quarter larger than its budget; the guide asks for a seventh.
The others go on making checkpoints. Then the vault comes back. With `control`, it never goes. BUDGET is in MiB."""

import glob
import os
import shutil
import subprocess
import time

from cluster import main, say, wait
from extra import CONTROL
from stores import SMALL, Load, errors, log_bytes


def story(net):
    vault, budget = net.dir + "/vault", int(os.environ.get("BUDGET", 2))
    os.mkdir(vault)

    def prepare(v):
        if v.index == 0:
            os.mkdir(v.path("store"))
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={budget * 1280}k", "tmpfs", v.path("store")], check=True)
            v.configure(vault=vault, disk_budget_mib=budget)

    net.found(genesis=SMALL, prepare=prepare).start()
    v, peer = net.validators[:2]
    net.pay_until(lambda: glob.glob(vault + "/*/*/*"))
    if not CONTROL:
        os.rename(vault, vault + "-away")
    load = Load(net)
    for _ in range(int(os.environ.get("ROUNDS", 40))):
        time.sleep(5)
        say(
            net.paid(),
            "paid; log",
            log_bytes(v) >> 10,
            "KiB; free",
            shutil.disk_usage(v.path("store")).free >> 10,
            "KiB; checkpoints",
            v.status().get("checkpoint"),
            peer.status().get("checkpoint"),
            v.ready()[:50],
        )
        if not v.is_running():
            break
    load.stop()
    has_exited = not v.is_running()
    if not CONTROL:
        os.rename(vault + "-away", vault)
    for _ in range(3):
        v.start()
        wait(lambda: v.is_voting() or not v.is_running(), 40)
        say("with the vault back:", v.ready(), "|", errors(v, 1))
        if v.is_running():
            break
    return has_exited or not v.is_voting()


main(story)
