"""A client of one validator, by "The validator wire" in docs/protocol.md. It is for these tests only."""

import hashlib
import hmac
import os
import socket
import struct
import time

import nacl.bindings as sodium
import nacl.signing


def sha(*parts):
    return hashlib.sha256(b"".join(parts)).digest()


def mac(key, data):
    return hmac.new(key, data, "sha256").digest()


def sized(width, *parts):
    return len(b"".join(parts)).to_bytes(width, "big") + b"".join(parts)


ERRORS = ["Invalid", "Forbidden", "NotReady", "Busy", "Early", "Fenced", "Unsettled", "NotKept", "Undecided"]
REFUSALS = ["Gap", "Unfunded", "Unopened", "Conflict", "Settled", "TooDeep"]


def expand(secret, label, context=b"", length=32):
    return mac(secret, bytes([0, length]) + sized(1, b"tls13 " + label) + sized(1, context) + b"\1")[:length]


class Keys:
    def __init__(self, secret):
        self.secret, self.key, self.iv, self.count = secret, expand(secret, b"key"), expand(secret, b"iv", length=12), -1

    def nonce(self):
        self.count += 1
        return (int.from_bytes(self.iv, "big") ^ self.count).to_bytes(12, "big")


class Wire:
    def __init__(self, port, timeout=2, host="127.0.0.1"):
        self.socket = socket.create_connection((host, port), timeout)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.file, self.theirs, self.ours, self.unread, self.said, self.id = self.socket.makefile("rb"), None, None, b"", b"", 0
        share, own = os.urandom(32), nacl.signing.SigningKey.generate()

        def ext(kind, body):
            return bytes([0, kind]) + sized(2, bytes(body))

        self.say(
            1,
            b"\3\3",
            os.urandom(32),
            bytes([0, 0, 2, 0x13, 3, 1, 0]),
            sized(
                2,
                ext(43, [2, 3, 4]),
                ext(10, [0, 2, 0, 29]),
                ext(13, [0, 2, 8, 7]),
                ext(19, [1, 2]),
                ext(20, [1, 2]),
                ext(16, sized(2, sized(1, b"lantern/6"))),
                ext(51, sized(2, b"\0\x1d", sized(2, sodium.crypto_scalarmult_base(share)))),
            ),
        )
        shared = sodium.crypto_scalarmult(share, self.hear().split(bytes([0, 51, 0, 36, 0, 29, 0, 32]))[1][:32])

        def keys(secret, stage):
            return [Keys(expand(secret, side + stage + b" traffic", sha(self.said))) for side in (b"s ", b"c ")]

        secret = mac(expand(mac(bytes(32), bytes(32)), b"derived", sha()), shared)
        self.theirs, self.ours = keys(secret, b"hs")
        for _ in range(5):
            self.hear()
        later = keys(mac(expand(secret, b"derived", sha()), bytes(32)), b"ap")
        self.say(11, b"\0", sized(3, sized(3, bytes.fromhex("302a300506032b6570032100"), bytes(own.verify_key)), sized(2)))
        self.say(15, b"\x08\x07", sized(2, own.sign(b" " * 64 + b"TLS 1.3, client CertificateVerify\0" + sha(self.said)).signature))
        self.say(20, mac(expand(self.ours.secret, b"finished"), sha(self.said)))
        self.theirs, self.ours = later

    def write(self, kind, body):
        for part in (body[i : i + 16000] for i in range(0, len(body), 16000)):
            record = bytes([kind, 3, 3]) + sized(2, part)
            if self.ours:
                header = b"\x17\3\3" + struct.pack(">H", len(part) + 17)
                record = header + sodium.crypto_aead_chacha20poly1305_ietf_encrypt(
                    part + bytes([kind]), header, self.ours.nonce(), self.ours.key
                )
            self.socket.sendall(record)

    def read(self, wanted, count):
        while len(self.unread) < count:
            header = self.file.read(5)
            if len(header) < 5:
                raise OSError("closed")
            kind, body = header[0], self.file.read(int.from_bytes(header[3:], "big"))
            if kind == 23 and self.theirs:
                try:
                    body = sodium.crypto_aead_chacha20poly1305_ietf_decrypt(body, header, self.theirs.nonce(), self.theirs.key).rstrip(
                        b"\0"
                    )
                except Exception as error:
                    raise OSError(error)
                kind, body = body[-1], body[:-1]
            self.unread += body if kind == wanted else b""
        taken, self.unread = self.unread[:count], self.unread[count:]
        return taken

    def say(self, kind, *parts):
        message = bytes([kind]) + sized(3, *parts)
        self.said += message
        self.write(22, message)

    def hear(self):
        header = self.read(22, 4)
        body = self.read(22, int.from_bytes(header[1:], "big"))
        self.said += header + body
        return body

    def ask(self, request):
        self.id += 1
        self.write(23, struct.pack("<IQ", 8 + len(request), self.id) + request)
        end = time.time() + self.socket.gettimeout()
        while time.time() < end:
            frame = self.read(23, struct.unpack("<I", self.read(23, 4))[0])
            if frame[:8] == struct.pack("<Q", self.id):
                return frame[8:]
        raise OSError("no answer")


def ask(port, request, timeout=2):
    """Returns the reply's bytes, or None."""
    try:
        link = Wire(port, timeout)
        try:
            return link.ask(request)
        finally:
            link.file.close()
            link.socket.close()
    except OSError:
        return None


def body_of(sender, sequence, recipient, amount, reference=bytes(16)):
    return sender.raw + struct.pack("<Q", sequence) + recipient.raw + struct.pack("<Q", amount) + reference


def batch(network_id, sender, body, issued=None):
    """A batch of one: its header, and the request for a vote."""
    return signed_batch(body, sender.key.sign(b"\x10lantern/transfer" + network_id + body).signature, issued)


def signed_batch(body, signature, issued=None):
    root = sha(b"\0", bytes(4), sha(b"\3", bytes(32), sha(b"\2", body)))
    header = struct.pack("<QI", issued or int(time.time() * 1000), 1) + root + sha(b"\7", signature)
    return header, b"\0" + header + struct.pack("<I", 1) + body + struct.pack("<I", 1) + signature


def vote(port, request, timeout=2):
    """Returns "vote" and its bytes, or the reason that there is none."""
    reply = ask(port, request, timeout)
    if reply is None:
        return "silent", None
    if reply[0] == 16:
        return ERRORS[reply[1]], None
    if reply[0] != 0:
        return f"reply {reply[0]}", None
    if reply[79:83] == bytes(4):
        return "vote", reply[77:147]
    return REFUSALS[reply[77 + 2 + 4 + 4 + 64 + 4]], None
