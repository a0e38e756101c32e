"""On top of cluster.py: disk faults, sibling gateways, subscribers, and verifiers written from docs/protocol.md."""

import http.client
import json
import os
import struct
import subprocess
import sys
import threading
import time

from cluster import DIGITS, Account, call
from wire import sha

OLD = os.path.join(os.environ.get("LANTERN_OLD_BIN", ""), "lantern")
CLOCK, HANG, FAIL_IN, FAILED, BAD_INODE = range(5)
CONTROL = "control" in sys.argv


def nft(text):
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def drop(*rules):
    nft("table inet t { chain c { type filter hook input priority 0; }\n}\n" + "".join(f"add rule inet t c {r} drop\n" for r in rules))


def heal():
    drop()
    nft("flush chain inet t c")


def with_faults(v):
    shim = os.path.join(v.net.dir, "faults.so")
    if not os.path.exists(shim):
        subprocess.run(
            ["cc", "-O2", "-shared", "-fPIC", "-o", shim, os.path.dirname(os.path.abspath(__file__)) + "/faults.c", "-ldl"], check=True
        )
    v.write("knobs", "\0" * 64)
    v.env = {"LD_PRELOAD": shim, "KNOBS": v.path("knobs")}


def knob(v, at, value=None):
    with open(v.path("knobs"), "r+b") as file:
        file.seek(8 * at)
        return struct.unpack("<q", file.read(8))[0] if value is None else file.write(struct.pack("<q", value))


def gateways(net, count, siblings=True):
    """Makes `count` listed gateways, of which the first is net.gateway. Call it before net.start()."""
    G = [net.gateway] + [net.add(f"gateway{i}", 11200 + i, ["gateway"]) for i in range(1, count)]
    for g in G:
        g.key = Account()
        g.write("gateway.key", f'test = true\nseed = "{bytes(g.key.key).hex()}"\n')
    for g in G:
        text = (
            f'network = "network"\nlisten = "127.0.0.1:{g.port}"\nadmin = "127.0.0.1:{g.admin}"\nrequire_bbr = false\nkey = "gateway.key"\n'
        )
        if siblings and count > 1:
            text += f'sibling_listen = "127.0.0.1:{g.port + 500}"\n' + "".join(
                f'[[siblings]]\naddress = "127.0.0.1:{o.port + 500}"\nkey = "{o.key.address}"\n' for o in G if o is not g
            )
        g.write("gateway.toml", text)
    for v in net.validators:
        v.configure(gateways=[g.key.address for g in G])
    return G


def ask(g, path, body=None, timeout=8):
    status, text = call(g.port, path, body, timeout)
    try:
        return status, json.loads(text)
    except ValueError:
        return status, {"code": text[:60].decode(errors="replace")}


def unbech(text):
    bits = 0
    for c in text[3:55]:
        bits = bits << 5 | DIGITS.index(c)
    return (bits >> 4).to_bytes(32, "big")


def climb(data, index, leaves, path):
    node, path = sha(b"\0", data), [bytes.fromhex(h) for h in path]
    while leaves > 1:
        if index & 1:
            node = sha(b"\1", path.pop(0), node)
        elif index + 1 < leaves:
            node = sha(b"\1", node, path.pop(0))
        index, leaves = index // 2, (leaves + 1) // 2
    assert not path
    return node


def signed_by(net, who, domain, value, signature):
    net.validators[who].key.key.verify_key.verify(bytes([len(domain)]) + domain + net.id + value, bytes.fromhex(signature))


def raw(t):
    return (
        unbech(t["sender"])
        + struct.pack("<Q", t["sequence"])
        + unbech(t["recipient"])
        + struct.pack("<Q", int(t["amount"]))
        + bytes.fromhex(t["reference"])
    )


def quorum(net):
    return len(net.validators) - (len(net.validators) - 1) // 3


def verify_receipt(net, receipt):
    i, c = receipt["inclusion"], receipt["certificate"]
    t, h, running, offset = i["transfer"], c["header"], bytes(32), len(i["earlier"])
    for k, e in enumerate(i["earlier"] + [t]):
        running = sha(b"\3", running, sha(b"\2", raw({**t, **e, "sequence": t["sequence"] - offset + k})))
    assert climb(struct.pack("<HH", i["run"], offset) + running, i["leaf"], h["leaves"], i["path"]).hex() == h["root"]
    head, covering = struct.pack("<QQI", net.genesis["epoch"], h["issued"], h["leaves"]) + bytes.fromhex(h["root"] + h["seal"]), set()
    for v in c["votes"]:
        signed_by(
            net,
            v["voter"],
            b"lantern/vote",
            head + struct.pack("<I", len(v["shortfalls"])) + b"".join(struct.pack("<HH", s["run"], s["accepted"]) for s in v["shortfalls"]),
            v["signature"],
        )
        if not any(s["run"] == i["run"] and s["accepted"] <= offset for s in v["shortfalls"]):
            covering.add(v["voter"])
    assert len(covering) >= quorum(net)
    return t


def verify_read(net, query, proof):
    W = proof["witnesses"]
    assert len({w["signer"] for w in W}) == len(W) >= quorum(net)
    for w in W:
        c = w["counters"]
        data = (
            bytes.fromhex(query["nonce"])
            + unbech(query["account"])
            + struct.pack("<Q", c["next"])
            + int(c["credited"]).to_bytes(16, "little")
            + int(c["debited"]).to_bytes(16, "little")
            + bytes([c["undecided"]])
        )
        signed_by(
            net,
            w["signer"],
            b"lantern/readout",
            struct.pack("<I", proof["leaves"]) + climb(data, proof["leaf"], proof["leaves"], w["path"]),
            w["signature"],
        )
    return [(w["signer"], w["counters"]["next"], int(w["counters"]["credited"]), w["counters"]["undecided"]) for w in W]


def events(g, address, query="", timeout=8, opened=lambda: None):
    """The events of one subscription, until it ends."""
    try:
        c = http.client.HTTPConnection("127.0.0.1", g.port, timeout=timeout)
        c.request("GET", f"/v1/accounts/{address}/payments{query}")
        r = c.getresponse()
        if r.status == 200:
            opened()
            while (line := r.readline()).endswith(b"\n"):
                if line.startswith(b"data: "):
                    yield json.loads(line[6:])
    except (OSError, http.client.HTTPException):
        pass
    finally:
        c.close()


def big_batch(net, pairs):
    """A request for a vote on one transfer from each of many senders: pairs of an account and a body."""
    pairs = sorted(pairs, key=lambda p: p[1][:32])
    signatures = b"".join(a.key.sign(b"\x10lantern/transfer" + net.id + b).signature for a, b in pairs)
    level = [sha(b"\0", struct.pack("<HH", i, 0), sha(b"\3", bytes(32), sha(b"\2", b))) for i, (_, b) in enumerate(pairs)]
    while len(level) > 1:
        level = [sha(b"\1", *level[i : i + 2]) if i + 1 < len(level) else level[i] for i in range(0, len(level), 2)]
    count = struct.pack("<I", len(pairs))
    return (
        b"\0"
        + struct.pack("<Q", int(time.time() * 1000))
        + count
        + level[0]
        + sha(b"\7", signatures)
        + count
        + b"".join(b for _, b in pairs)
        + count
        + signatures
    )


def together(work, items):
    out = [None] * len(items)
    threads = [threading.Thread(target=lambda i=i: out.__setitem__(i, work(items[i])), daemon=True) for i in range(len(items))]
    [t.start() for t in threads]
    [t.join() for t in threads]
    return out


def spawn(work, *args):
    t = threading.Thread(target=work, args=args, daemon=True)
    t.start()
    return t
