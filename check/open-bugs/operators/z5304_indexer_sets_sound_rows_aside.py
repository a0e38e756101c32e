"""Z5304. After one change of keys, a packaged indexer takes its sound database for damaged when it restarts.

Both indexers run as another user, with a state folder. The control may also write to its network folder, which the unit forbids.
They restart while the validators are out of reach for 10 s.
"""

import os
import pathlib
import re
import shutil
import signal
import subprocess
import time

from rig import NEW, WORK, Network, end, http, need, say, verdict, wallet, within

unit = pathlib.Path(os.environ.get("LANTERN_SRC", "."), "deploy/lantern-indexer.service")
need(unit.exists(), "set LANTERN_SRC")
may_write = bool(re.search(r"(?m)^(ReadWritePaths=.*/etc/lantern|ConfigurationDirectory=)", unit.read_text()))
shutil.copy(NEW, "lantern")
alice, bob = wallet("alice"), wallet("bob")
net = Network("harbor", {alice: "1000.00", bob: "10.00"}, "--checkpoint-bytes", 1).start()
PORTS = {"control": 19000, "packaged": 19010}


def start(name):
    folder = net.root / name
    if not folder.exists():
        shutil.copytree(net.founding, folder / "network")
        (folder / "history").mkdir()
        subprocess.run(["chmod", "-R", "a+rX", folder], check=True)
        subprocess.run(
            ["chown", "-R", "65534:65534", folder / "history", *[folder / "network"] * (name == "control" or may_write)], check=True
        )
    return net.indexer(
        name=name,
        port=PORTS[name],
        bin=WORK / "lantern",
        prefix=["env", f"STATE_DIRECTORY={folder / 'history'}", "setpriv", "--reuid", 65534, "--regid", 65534, "--clear-groups"],
    )


def look(name):
    status = http(f"http://127.0.0.1:{PORTS[name]}/v1/status")[1]
    status = status if isinstance(status, dict) else {}
    return status.get("transfers"), status.get("damage"), http(f"http://127.0.0.1:{PORTS[name]}/v1/accounts/{alice}/receipts/5")[0]


running = [start(name) for name in PORTS]
net.pay("alice", bob, "1")
net.replace_key(3)
for _ in range(5):
    net.pay("alice", bob, "1")
need(within(40, lambda: all(look(name) == (6, None, 200) for name in PORTS)), "the indexers did not follow the roster")
time.sleep(8)
for it in running:
    end(it)
for it in net.validators:
    it.process.send_signal(signal.SIGSTOP)
running = [start(name) for name in PORTS]
time.sleep(10)
control, packaged = look("control"), look("packaged")
say("transfers, damage and the last receipt's status. The control:", control, "The packaged one:", packaged)
need(control == (6, None, 200), "the control failed")

if packaged != control:
    end(running[1])
    shutil.copy(net.folder / "rosters.json", net.root / "packaged/network")
    os.chmod(net.root / "packaged/network/rosters.json", 0o644)
    start("packaged")
    within(30, lambda: look("packaged")[2] == 200)
    say("30 s after a restart with rosters.json, and still no validator:", look("packaged"))
    for it in net.validators:
        it.process.send_signal(signal.SIGCONT)
    within(60, lambda: look("packaged") == control)
    say("with the validators back:", look("packaged"))
verdict(packaged[1] is not None or packaged[0] != 6, "It set every transfer since the change aside.")
