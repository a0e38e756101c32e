"""Z7048. With the guide's UMask=0022, the first validator to write to a shared folder shuts out one whose user has another id. That one stops voting."""

import os
import shutil
import subprocess

from load import Load
from rig import NEW, WORK, Network, need, say, verdict, within


def shared(name, port, uids):
    load, vault = Load(4), WORK / f"{name}-vault"
    net = Network(name, load.balances, "--checkpoint-bytes", 50000, test=True, turn_ms=2000, port=port)
    vault.mkdir()
    os.chown(vault, 0, 5000)
    vault.chmod(0o2775)
    for it in net.validators:
        it.set(disk_budget_mib=1)
    for it, uid in zip(net.validators, uids):
        it.witness.mkdir()
        it.set(vault=str(vault), witness=str(it.witness / "witness"))
        subprocess.run(["chown", "-R", str(uid), it.folder, it.witness], check=True)
        it.prefix = ["setpriv", "--reuid", str(uid), "--regid", "5000", "--clear-groups"]
    for it in net.validators:
        subprocess.run([*it.prefix, NEW, "init"], cwd=it.folder, check=True, capture_output=True)
        it.start()
    net.gateway()
    net.all_vote()
    load.start(net, pause=0.01)
    need(within(100, lambda: len(load.slots) > 2500), "too little load")
    pair = net.validators[:2]
    say(
        name,
        [it.ready() for it in pair],
        *[line[:330] for it in pair for line in it.log.read_text().splitlines() if "cannot write to the vault" in line][:1],
    )
    is_failing = any(it.metric("vault_failing") for it in pair)
    load.stop()
    net.stop()
    for it in WORK.glob("payer*"):
        shutil.rmtree(it)
    return is_failing


os.umask(0o022)
need(not shared("one-id", 17000, (995, 995)), "the control failed")
verdict(shared("two-ids", 18000, (995, 996)), "One of them can never write.")
