"""Z5305. `roster revoke` runs while the key's volume is not mounted, and says that no draft was approved. The draft then opens."""

import atexit
import subprocess
import time

from rig import MEMORY, WORK, Network, need, say, verdict, wallet, within

alice = wallet("alice")
net = Network("harbor", {alice: "1000.00"})
it, volume = net.validators[0], MEMORY / "volume"
volume.mkdir(0o700)
it.store.mkdir(0o700)


def mount():
    return subprocess.run(["mount", "--bind", volume, it.store], check=True)


def unmount():
    return subprocess.run(["umount", "-l", it.store], capture_output=True)


mount()
atexit.register(unmount)
net.start()
need("volume" in (it.folder / "validator.key").read_text(), "the key names no volume")
net.validators[3].run("roster", "describe", "--endpoint", "127.0.0.1:19000")
net.run("roster", "draft", net.validators[3].folder / "seat.json", "--out", "roster.json")


def is_open():
    return net.ask("roster", "status")["roster"] == 1


def revoke(is_mounted):
    """Seat 0 approves, stops, revokes and starts. Seats 1 and 2 then approve, which is a quorum only with seat 0."""
    it.run("roster", "approve", WORK / "roster.json")
    it.stop()
    if not is_mounted:
        unmount()
        need("mounted" in it.run("recover", check=False).text, "`recover` ran too")
    done = it.run("roster", "revoke", check=False)
    say(f"mounted: {is_mounted}. `revoke` exits with {done.returncode}:", done.text.splitlines()[0])
    if not is_mounted:
        mount()
    if done.returncode:
        it.run("roster", "revoke")
    it.start()
    net.all_vote()
    for other in net.validators[1:3]:
        other.run("roster", "approve", WORK / "roster.json")
    has_opened = within(15, is_open, 1)
    for other in net.validators[1:3]:
        other.run("roster", "revoke")
    time.sleep(1)
    return has_opened


need(not revoke(True), "the control failed")
verdict(revoke(False), "The roster opened, with the signature of an operator who had revoked.")
