"""Standbys, moves between anchors, and two receipts for one slot that are put together from raw votes."""

import json
import shutil
import struct

from cluster import say
from stores import told
from wire import batch, body_of, vote


def need(passed, why):
    if not passed:
        raise RuntimeError(why)


def copy_of(net, v, name, port):
    """The same key file and settings, with no store."""
    node = net.add(name, port, ["validator"])
    shutil.copy(v.path("validator.key"), node.dir)
    node.configure(**{**v.settings, "listen": f"0.0.0.0:{port}", "admin": f"127.0.0.1:{node.admin}"})
    return node


def ballot(net, sender, payee):
    amount = 900_000 * 10 ** net.genesis["decimals"]
    header, request = batch(net.id, sender, body_of(sender, 0, payee, amount))
    return {"transfer": net.sign(sender, 0, payee, amount)["transfer"], "header": header, "request": request, "votes": []}


def collect(paper, node):
    kind, raw = vote(node.port, paper["request"])
    if kind == "vote":
        paper["votes"].append({"voter": raw[0], "shortfalls": [], "signature": raw[6:].hex()})
    return kind


def verifies(net, model, paper):
    header, certificate = paper["header"], model["certificate"]
    model["inclusion"]["transfer"] = paper["transfer"]
    certificate["header"].update(issued=struct.unpack("<Q", header[:8])[0], root=header[12:44].hex(), seal=header[44:].hex())
    certificate["votes"] = sorted(paper["votes"], key=lambda it: it["voter"])
    net.home.write("receipt.json", json.dumps(model))
    return told(net.home, "verify", "--network", "network", "receipt.json").returncode == 0


def with_liar(net, paper, liar):
    """One validator of four lies: it signs whatever it is shown."""
    value = struct.pack("<Q", net.genesis["epoch"]) + paper["header"] + bytes(4)
    signature = liar.key.key.sign(b"\x0clantern/vote" + net.id + value).signature
    paper["votes"].append({"voter": liar.index, "shortfalls": [], "signature": signature.hex()})
    return paper


def move(v, url, *flags):
    told(v, "anchor", "leave", *flags)
    v.configure(anchor=url)
    v.run("anchor", "setup")
    v.run("anchor", "enrol")


def spends_twice(net, model, standby):
    v, liar, c, d = net.validators
    x, y = (ballot(net, net.accounts[2], payee) for payee in net.accounts[3:5])
    say(v.ready()[:60], "/", standby.ready()[:60], [collect(x, standby), collect(y, v), collect(x, c), collect(y, d)])
    return all([verifies(net, model, with_liar(net, paper, liar)) for paper in (x, y)])
