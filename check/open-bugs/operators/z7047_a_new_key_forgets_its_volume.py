"""Z7047. A new key that is made on the store's volume, the only place where the package's user may write, lacks `volume`. The guard is then gone."""

import os
import sys

if not os.environ.get("HAS_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "HAS_MOUNTS": "1"})
import atexit
import subprocess
import time

from rig import WORK, Network, need, say, verdict, wallet

net = Network("harbor", {wallet("alice"): "10.00"})
it, volume, disk = net.validators[3], WORK / "var-lib-lantern", WORK / "disk"


def sh(text):
    return subprocess.run(text, shell=True, check=True)


sh(f"mkdir {volume} {disk}; mount -t tmpfs none {disk}; mount --bind {disk} {volume}")
atexit.register(lambda: subprocess.run(["umount", "-l", disk]))
it.set(store=str(volume / "store"))
net.start()


def starts_unmounted():
    it.stop()
    sh(f"umount {volume}")
    it.start()
    time.sleep(3)
    result = it.ready(), (volume / "store").exists()
    it.stop()
    say("unmounted:", *result)
    return result[1]


need(not starts_unmounted(), "the control failed")
sh(f"mount --bind {disk} {volume}")
it.start()
net.all_vote()
it.run("roster", "describe", "--new-key", volume / "new.key")
net.open_roster(it.folder / "seat.json")
it.run("roster", "fetch", "--network", "network")
it.stop()
sh(f"mv {volume}/new.key {it.folder}/validator.key")
it.start()
net.all_vote()
verdict(starts_unmounted(), "With the new key it makes a new store on the bare mount point.")
