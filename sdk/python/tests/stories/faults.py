"""What goes wrong outside a signer: its gateway keeps transfers or dies, the votes split, and one validator lies."""

import json
import struct
import threading
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from http.client import HTTPConnection

import wire
from mixed.gateway import Gateway
from nacl.signing import SigningKey

# This seat's validator never runs. The stories hold its key, so they can cast its one vote as late as they like.
LIAR = 3
BECH32 = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"

KEEPS = "keeps payments"
KEEPS_ALL = "keeps every transfer"
MUTE = "loses the receipts of payments"
DEAD = "is dead"


class Front(Gateway):
    """One device's gateway. A payment is a transfer of more than the unit of a marker, a call-off or an opening."""

    def __init__(self, upstream):
        super().__init__(upstream)
        self.fault, self.seen, self.struck = None, [], threading.Event()

    def verify_request(self, *_):
        return self.fault != DEAD

    def take_transfer(self, body):
        fault, signed = self.fault, json.loads(body)
        self.seen.append(signed["transfer"])
        if fault != KEEPS_ALL and (fault is None or signed["transfer"]["amount"] == "1"):
            return self.forward("POST", "/v1/transfers", body)
        if fault == MUTE:
            self.forward("POST", "/v1/transfers", body)
        elif signed not in self.kept:
            self.kept.append(signed)
        self.struck.set()
        return 503, b"{}"

    def post(self, path, body, seconds):
        with suppress(TimeoutError), closing(HTTPConnection(self.upstream.netloc, timeout=seconds)) as connection:
            connection.request("POST", path, body, {"content-type": "application/json"})
            connection.getresponse().read()


def key_of(address):
    return int("".join(f"{BECH32.index(it):05b}" for it in address[3:-6])[:256], 2).to_bytes(32, "big")


def bytes_of(transfer):
    parts = key_of(transfer["sender"]), transfer["sequence"], key_of(transfer["recipient"]), int(transfer["amount"])
    return struct.pack("<32sQ32sQ", *parts) + bytes.fromhex(transfer["reference"])


def split(localnet, network, leader, rival):
    """Has two validators vote for `leader`, and the third for `rival`. Returns the receipt that the liar can complete.

    There is none if a validator passed its lock on too soon. One of the two then wins, which any story must bear too.
    """

    def settings(seat, name):
        return tomllib.loads((localnet / f"validators/{seat}/{name}").read_text())

    def connect(seat):
        host, port = settings(seat, "validator.toml")["listen"].split(":")
        return wire.Wire(int(port), 60, host)

    def vote(link, request):
        with link.socket, link.file:
            reply = link.ask(request)
        return reply[83:147] if reply[0] == 0 and reply[79:83] == bytes(4) else None

    (header, first), (_, second) = (
        wire.signed_batch(bytes_of(it["transfer"]), bytes.fromhex(it["signature"])) for it in (leader, rival)
    )
    votes = [None]
    with suppress(OSError), ThreadPoolExecutor(3) as pool:
        votes = list(pool.map(vote, list(pool.map(connect, range(3))), [first, first, second]))
    if not all(votes):
        return None

    epoch = struct.pack("<Q", json.loads((localnet / "network/genesis.json").read_text())["epoch"])
    liar = SigningKey(bytes.fromhex(settings(LIAR, "validator.key")["seed"]))
    lie = liar.sign(b"\x0clantern/vote" + bytes.fromhex(network.id) + epoch + header + bytes(4)).signature
    issued, leaves, root, seal = struct.unpack("<QI32s32s", header)
    return {
        "inclusion": {"transfer": leader["transfer"], "run": 0, "earlier": [], "leaf": 0, "path": [], "first_path": []},
        "certificate": {
            "header": {"issued": issued, "leaves": leaves, "root": root.hex(), "seal": seal.hex()},
            "votes": [
                {"voter": seat, "shortfalls": [], "signature": signature.hex()}
                for seat, signature in [(0, votes[0]), (1, votes[1]), (LIAR, lie)]
            ],
        },
    }
