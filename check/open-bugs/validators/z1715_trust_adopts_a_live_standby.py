"""Two validators reboot, and their standbys wait to recover. Neither has voted. The whole disks are trusted. Do two receipts verify?
`one`: one validator, beside a dark one that returns. Does its key sign rivals? `control`: standbys start only after the trusted start."""

import json
import shutil
import struct
import sys
import time

from cluster import main, say, wait
from extra import CONTROL
from stores import told
from wire import batch, body_of, vote


def need(passed, why):
    if not passed:
        raise RuntimeError(why)


def twice(net, sender, *nodes):
    """Whether the two processes vote for rivals in the first slot of `sender`."""
    rivals = [batch(net.id, sender, body_of(sender, 0, payee, 100))[1] for payee in net.accounts[:2]]
    votes = [vote(node.port, rival)[0] for node, rival in zip(nodes, rivals)]
    say("ready:", [node.ready()[:70] for node in nodes], "for two rivals:", votes)
    return votes == ["vote", "vote"]


def go_on_signing(net, *nodes):
    shown = []
    for sender in net.accounts[2:5]:
        time.sleep(7)
        shown.append(twice(net, sender, *nodes))
    return all(shown)


def copy_of(net, v, name, port):
    """The same key file and settings, with no store."""
    node = net.add(name, port, ["validator"])
    shutil.copy(v.path("validator.key"), node.dir)
    node.configure(**{**v.settings, "listen": f"0.0.0.0:{port}", "admin": f"127.0.0.1:{node.admin}"})
    return node


def receipt(net, model, sender, payee, nodes):
    """Asks these processes for votes on all of the sender's money. Returns whether `lantern` verifies the receipt that they make."""
    amount = 900_000 * 10 ** net.genesis["decimals"]
    header, request = batch(net.id, sender, body_of(sender, 0, payee, amount))
    votes = [vote(node.port, request) for node in nodes]
    say([(node.name, kind) for node, (kind, _) in zip(nodes, votes)])
    if any(kind != "vote" for kind, _ in votes):
        return False
    model["inclusion"]["transfer"] = net.sign(sender, 0, payee, amount)["transfer"]
    certificate = model["certificate"]
    certificate["header"].update(issued=struct.unpack("<Q", header[:8])[0], root=header[12:44].hex(), seal=header[44:].hex())
    certificate["votes"] = [{"voter": raw[0], "shortfalls": [], "signature": raw[6:].hex()} for _, raw in votes]
    net.home.write("receipt.json", json.dumps(model))
    return told(net.home, "verify", "--network", "network", "receipt.json").returncode == 0


def two(net):
    a, b, c, d = net.found().start().validators
    model = net.pay(*net.accounts[6:8])
    twins = [copy_of(net, v, f"standby{v.index}", 11050 + v.index) for v in (a, b)]
    for v, twin in zip((a, b), twins):
        v.reboot()
        if not CONTROL:
            twin.start()
    time.sleep(10)
    need(not any(twin.is_voting() for twin in twins), "a standby has voted, so the operator's word would be false")
    for v in (a, b):
        v.run("trust")
        v.start()
    need(wait(a.is_voting, 20) or not CONTROL, "trust did not work")
    time.sleep(2)
    for twin in twins:
        twin.start()
    wait(lambda: all(twin.is_voting() for twin in twins), 25)
    time.sleep(15)
    say([node.ready()[:40] for node in net.validators + twins])
    sender, first, second = net.accounts[2:5]
    return all([receipt(net, model, sender, first, [a, b, c]), receipt(net, model, sender, second, [*twins, d])])


def one(net):
    v, _, _, dark = net.found().start().validators
    twin = copy_of(net, v, "standby", 11050)
    dark.kill()
    v.reboot()
    if not CONTROL:
        twin.start()
    time.sleep(10)
    need(not twin.is_voting(), "the standby has voted, so the operator's word would be false")
    v.run("trust")
    v.start()
    say("paid after trust:", bool(net.pay(*net.accounts[6:8], seconds=10)))
    time.sleep(3)
    dark.start()
    twin.start()
    wait(twin.is_voting, 40)
    need(wait(lambda: v.is_voting() or twin.is_voting(), 30), "neither votes")
    return go_on_signing(net, v, twin)


main(one if "one" in sys.argv else two)
