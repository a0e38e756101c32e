"""Z6001. Under the shipped units no service can save rosters.json, so a restart forgets every change of keys.

Each gateway runs as its unit has it: its own user, a state folder, and a network folder that root copied and the unit keeps read-only.
The control differs only in that it may write to its network folder. Both follow four changes of keys while they run.
"""

import os
import pathlib
import re
import shutil
import subprocess

from rig import NEW, WORK, Network, end, http, need, run, say, spawn, verdict, wallet, within

unit = pathlib.Path(os.environ.get("LANTERN_SRC", "."), "deploy/lantern-gateway.service")
need(unit.exists(), "set LANTERN_SRC")
may_write = bool(re.search(r"(?m)^(ReadWritePaths=.*/etc/lantern|ConfigurationDirectory=)", unit.read_text()))
shutil.copy(NEW, "lantern")
alice, bob = wallet("alice"), wallet("bob")
net = Network("harbor", {alice: "1000.00", bob: "10.00"}).start()


def gateway(name, port, is_writable):
    folder = WORK / name
    if not folder.exists():
        shutil.copytree(net.founding, folder / "network")
        (folder / "state").mkdir()
        (folder / "gateway.toml").write_text(
            f'network = "network"\nlisten = "127.0.0.1:{port}"\nadmin = "127.0.0.1:{port + 1}"\nrequire_bbr = false\n'
        )
        subprocess.run(["chmod", "-R", "a+rX", folder], check=True)
        subprocess.run(["chown", "-R", "65534:65534", folder / "state", *([folder / "network"] if is_writable else [])], check=True)
    return spawn(
        ["setpriv", "--reuid", 65534, "--regid", 65534, "--clear-groups", WORK / "lantern", "gateway"],
        folder / "log",
        folder,
        {"STATE_DIRECTORY": str(folder / "state")},
    )


def pays(port):
    within(20, lambda: http(f"http://127.0.0.1:{port + 1}/ready")[0] == 200)
    done = run("balance", bob, "--network", net.folder, "--gateway", f"http://127.0.0.1:{port}", "--timeout", 15, check=False)
    return done.returncode == 0 and net.pay("alice", bob, "1", "--gateway", f"http://127.0.0.1:{port}", check=False).returncode == 0


kinds = [("control", 19000, True), ("packaged", 19010, may_write)]
running = [gateway(*it) for it in kinds]
for seat in range(4):
    net.replace_key(seat)
need(pays(19000) and pays(19010), "a gateway did not follow the rosters while it ran")
for it in running:
    end(it)
running = [gateway(*it) for it in kinds]
need(pays(19000), "the control failed")
does_pay = pays(19010)
say("its log:", *[it[:300] for it in (WORK / "packaged/log").read_text().splitlines() if "cannot save" in it][:1])
say("after a restart, /ready says:", http("http://127.0.0.1:19011/ready"))
verdict(not does_pay, "The packaged gateway had followed all four rosters. After a restart it reaches no validator.")
