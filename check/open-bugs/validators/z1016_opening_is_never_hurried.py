"""An owner signs one transfer in its life: an opening. It gets a receipt, and crashes before it sends the certificate. Just then the network has an outage of $OUTAGE seconds.

With `control`, the one transfer is a payment. With `rival`, it is a payment, and the owner then shows a rival, which every validator refuses."""

import json
import os
import struct
import sys
import time

import wire
from cluster import LANE, main, say
from extra import CONTROL, ask, drop, heal, verify_read


def story(net):
    net.found().start()
    a, V, g = net.accounts[5], net.validators, net.gateway
    fields = (a, 0, net.accounts[6], 7) if CONTROL or "rival" in sys.argv else (a, LANE, a, 1, (10).to_bytes(16, "little"))
    header, request = wire.batch(net.id, a, wire.body_of(*fields))
    drop("ip daddr 127.0.1.0-127.0.30.255")  # Every link of a validator or a gateway.
    votes = [wire.vote(v.port, request)[1] for v in V]
    if "rival" in sys.argv:
        assert {wire.vote(v.port, wire.batch(net.id, a, wire.body_of(a, 0, a, 1))[1])[0] for v in V} == {"Conflict"}
    receipt = {
        "inclusion": {"transfer": net.sign(*fields)["transfer"], "run": 0, "earlier": [], "leaf": 0, "path": [], "first_path": []},
        "certificate": {
            "header": {"issued": struct.unpack("<Q", header[:8])[0], "leaves": 1, "root": header[12:44].hex(), "seal": header[44:].hex()},
            "votes": [{"voter": i, "shortfalls": [], "signature": vote[6:].hex()} for i, vote in enumerate(votes)],
        },
    }
    net.home.write("receipt.json", json.dumps(receipt))
    say("lantern verify:", net.home.run("verify", "receipt.json", "--network", "network").stdout.splitlines()[0])
    time.sleep(float(os.environ.get("OUTAGE", 70)))
    heal()
    assert net.pay(net.accounts[0], net.accounts[1])
    healed, stale = time.time(), []
    while time.time() < healed + 100:
        query = {"nonce": (b"lane" + os.urandom(12)).hex(), "account": a.address}
        status, proof = ask(g, "/v1/reads", query)
        if status == 200:
            witnesses = verify_read(net, query, proof)
            if all(w[1] == fields[1] + 1 for w in witnesses):
                break
            stale.append(witnesses)
        assert net.pay(net.accounts[0], net.accounts[1])
        time.sleep(0.5)
    say(
        f"{len(stale)} verified reads missed it, in {time.time() - healed:.0f} s with a quorum.",
        "The first (signer, next, credited, undecided):",
        stale[:1],
    )
    return bool(stale)


main(story)
