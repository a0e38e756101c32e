"""Z7043. A store that is put back with no reboot brings back an approval that was revoked. The roster then opens on it."""

import json
import subprocess
import time

from rig import Network, need, say, verdict, wallet, within

BACKUP = """cd store && rm -rf .linked && mkdir -m 700 .linked && chown --reference=. .linked && cp -al * .linked &&
    { tar -cf ../next.tar -C .linked . || [ $? = 1 ]; } && sync ../next.tar && mv ../next.tar ../store.tar && rm -r .linked"""
alice = wallet("alice")


def opens(name, port, restores):
    net = Network(name, {alice: "10.00"}, port=port).start()
    ours, draft = net.validators[0], net.root / "roster.json"
    net.validators[3].run("roster", "describe", "--new-key", "new.key", "--seat", 3, "--name", "Mallory")
    net.run("roster", "draft", net.validators[3].folder / "seat.json", "--out", draft)
    ours.run("roster", "approve", draft)
    time.sleep(4)
    subprocess.run(BACKUP, shell=True, cwd=ours.folder, check=True)
    need(json.loads(ours.run("--json", "roster", "revoke").stdout)["revoked"], "nothing was revoked")
    ours.stop()
    if restores:
        subprocess.run("mv store aside && mkdir store && tar -xf store.tar -C store", shell=True, cwd=ours.folder, check=True)
    ours.start()
    say(name, within(5, lambda: "Errno" not in ours.ready() and ours.ready()))
    net.all_vote()
    for it in net.validators[1:3]:
        it.run("roster", "approve", draft)
    is_open = within(20, lambda: net.ask("roster", "status", check=False)["roster"] == 1, 1)
    say(name, net.run("roster", "status", check=False).text, "\n" + ours.tail(12))
    net.stop()
    return is_open


need(not opens("control", 17000, False), "the control failed")
verdict(opens("restored", 18000, True), "A key was replaced on two approvals and a revoked one.")
