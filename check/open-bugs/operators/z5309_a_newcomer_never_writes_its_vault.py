"""Z5309. A newcomer, whose vault is a new empty folder, copies nothing to it. A founder with such a folder does."""

import os
import shutil

from load import Load
from rig import WORK, Network, need, say, verdict, within

load = Load(4)
net = Network("harbor", load.balances, "--checkpoint-bytes", 50000, test=True, turn_ms=2000)
founder, newcomer = net.validators[0], net.validators[3]
for name in ("founders", "newcomers"):
    (WORK / name).mkdir()
founder.set(vault=str(WORK / "founders"), disk_budget_mib=1)
net.start()
load.start(net, pause=0.01)

newcomer.run("roster", "describe", "--new-key", "new.key", "--seat", 3, "--name", "Harbor")
net.open_roster(newcomer.folder / "seat.json", approvers=net.validators[:3])
newcomer.run("roster", "fetch", "--network", "network")
newcomer.reboot()
shutil.rmtree(newcomer.store)
os.rename(newcomer.folder / "new.key", newcomer.folder / "validator.key")
newcomer.set(vault=str(WORK / "newcomers"), disk_budget_mib=1)
newcomer.start()


def parcels(name):
    return sum(it.is_file() for it in (WORK / name).rglob("*"))


within(40, newcomer.votes)
within(90, lambda: parcels("newcomers") or newcomer.ready() == "full")
say("parcels:", parcels("founders"), "and", parcels("newcomers"), "and they are", founder.ready(), "and", newcomer.ready())
say(*[it[:420] for it in newcomer.log.read_text().splitlines() if "cannot write to the vault" in it][:1])
need(parcels("founders") > 0 and newcomer.ready() != "exited", "the control failed")
verdict(parcels("newcomers") == 0, "Its vault exists, and is never written.")
