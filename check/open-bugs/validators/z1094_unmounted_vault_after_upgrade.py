"""Z1045 again. A store that has copied to a mounted vault starts while that is not mounted. `upgrade` (the default): the store was 619b9194's.
`path`: it is this build's, and is started with --config and a full path. `control`: neither."""

import glob
import os
import signal
import subprocess
import sys
import time

from cluster import BIN, main, say
from extra import CONTROL
from stores import BASE, SMALL, errors, first_kept, history, metric


def story(net):
    upgrade = not CONTROL and "path" not in sys.argv
    volume = net.dir + "/volume"
    os.mkdir(volume)
    net.found(genesis=SMALL, settings={"disk_budget_mib": 1}, founder=BASE if upgrade else BIN)
    v = net.validators[0]
    os.mkdir(v.path("mnt"))
    v.configure(vault="mnt")

    def mount():
        return subprocess.run(["mount", "--bind", volume, v.path("mnt")], check=True)

    mount()
    net.start()
    net.pay_until(lambda: net.paid() > 300)
    time.sleep(1)
    for u in net.validators:
        u.kill(signal.SIGTERM)
        u.bin = BIN
        if u is v:
            subprocess.run(["umount", v.path("mnt")], check=True)
            if "path" in sys.argv:
                v.args = ["validator", "--config", v.path("validator.toml")]
        u.start()
        net.all_vote(60)
    net.pay_until(lambda: net.paid() > 700)
    time.sleep(1)
    hidden = len(glob.glob(v.path("mnt/*/*/*")))
    say("parcels under the mount point:", hidden, "failing", metric(v, "vault_failing"))
    mount()
    time.sleep(2)
    ends = [u.status()["position"]["index"] for u in net.validators]
    net.pay_until(lambda: all(first_kept(u) > e for u, e in zip(net.validators, ends)), 200)
    s = history(net, volume, seconds=20)
    say("missed", metric(v, "vault_missed_records"), errors(v))
    return hidden > 0 and bool(s["missing"])


main(story)
