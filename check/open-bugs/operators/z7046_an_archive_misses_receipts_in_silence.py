"""Z7046. An archive that was away while its peers pruned has lost receipts for good, and no log line, metric or status says so. With a vault, it alerts."""

import os
import time

from load import Load
from rig import WORK, Network, http, need, say, verdict, within

load = Load(6)
net = Network("harbor", load.balances, "--checkpoint-bytes", 50000, size=7, test=True, turn_ms=2000)
archive, control = net.validators[:2]
(WORK / "vault").mkdir()
for it in net.validators[1:]:
    it.set(disk_budget_mib=1)
archive.set(archive=True)
control.set(vault=str(WORK / "vault"))
net.start()
load.start(net, pause=0.01)
need(within(60, lambda: len(load.slots) > 200), "no load")
for it in (archive, control):
    it.stop()
need(within(200, lambda: len(load.slots) > 3000), "too little load")
for it in (archive, control):
    it.log.write_text("")
    it.start()
net.all_vote()
time.sleep(20)
load.stop()
time.sleep(20)


def signs(it):
    lines = [line for line in it.log.read_text().splitlines() if "receipt" in line]
    lines += [
        line for line in http(it.admin + "/metrics")[1].splitlines() if line[0] != "#" and "miss" in line and float(line.split()[-1]) > 0
    ]
    return lines + [key for key, value in it.status().items() if ("miss" in key or "lack" in key) and value]


ours, theirs = signs(archive), signs(control)
say("the archive says", ours, "and is", archive.ready(), "; the one with a vault says", theirs)
if os.environ.get("KEEP"):
    print(archive.status(), archive.tail(30))
need(theirs, "the control failed")
net.indexer()
time.sleep(20)
status = http(net.indexer_url + "/v1/status")[1]
say("a new indexer has", status["transfers"], "of", len(load.slots), ":", status["incomplete"])
need(status["missing"] > 0, "the archive missed nothing")
verdict(not ours, "The archive has a hole, and says nothing.")
