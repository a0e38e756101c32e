"""A small network of real Lantern Pay processes, in a network and mount namespace of its own.

Needs root (or user namespaces), `unshare`, `ip`, and Python with pynacl. Anchors need PostgreSQL's programs.
$LANTERN_BIN is the folder with `lantern`. Set KEEP=<folder> to keep the logs.
"""

import glob
import hashlib
import http.client
import json
import os
import pwd
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback

try:
    import nacl.signing
except ImportError:
    print("this needs pynacl")
    sys.exit(2)

BIN = os.path.join(os.path.abspath(os.environ.get("LANTERN_BIN", ".")), "lantern")
DIGITS = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"
LANE = 1 << 40
T0 = time.time()


def say(*words):
    print(f"{time.time() - T0:7.1f}s", *words, flush=True)


def bech(key):
    n = int.from_bytes(key, "big") << 4
    data = [(n >> (5 * (51 - i))) & 31 for i in range(52)]
    s = 1
    for d in [3, 3, 0, 12, 16] + data + [0] * 6:
        top, s = s >> 25, (s & 0x1FFFFFF) << 5 ^ d
        for i, g in enumerate([0x3B6A57B2, 0x26508E6D, 0x1EA119FA, 0x3D4233DD, 0x2A1462B3]):
            s ^= g * (top >> i & 1)
    s ^= 0x2BC830A3
    return "lp1" + "".join(DIGITS[d] for d in data + [(s >> (25 - 5 * i)) & 31 for i in range(6)])


class Account:
    def __init__(self):
        self.key = nacl.signing.SigningKey.generate()
        self.raw = bytes(self.key.verify_key)
        self.address, self.next = bech(self.raw), 0


def call(port, path, body=None, timeout=3):
    """Returns the status and the body, or 0 and the error."""
    try:
        c = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
        c.request("POST" if body else "GET", path, body and json.dumps(body), {"Content-Type": "application/json"})
        r = c.getresponse()
        answer = r.status, r.read()
        c.close()
        return answer
    except (OSError, http.client.HTTPException) as error:
        return 0, str(error).encode()


def wait(test, seconds):
    end = time.time() + seconds
    while not (passed := test()) and time.time() < end:
        time.sleep(0.1)
    return passed


class Node:
    def __init__(self, net, name, index, port, args):
        self.net, self.name, self.index, self.port, self.admin, self.args = net, name, index, port, port + 100, args
        self.dir, self.process, self.env, self.settings, self.bin = os.path.join(net.dir, name), None, {}, {}, BIN
        os.mkdir(self.dir)

    def path(self, *parts):
        return os.path.join(self.dir, *parts)

    def write(self, name, text):
        with open(os.open(self.path(name), os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "w") as file:
            file.write(text)

    def configure(self, **settings):
        self.settings = {k: v for k, v in {**self.settings, **settings}.items() if v is not None}
        self.write(self.args[0] + ".toml", "".join(f"{k} = {json.dumps(v)}\n" for k, v in self.settings.items()))

    def run(self, *args, check=True):
        done = subprocess.run([self.bin, *args], cwd=self.dir, capture_output=True, text=True, env={**os.environ, **self.env})
        with open(self.path("log"), "a") as log:
            log.write(
                f"--- {time.time() - T0:.1f} lantern {' '.join(args[:4])}: {done.returncode} {done.stdout[:300]} {done.stderr[:300]}\n"
            )
        if check and done.returncode:
            raise RuntimeError(f"{self.name}: lantern {args}: {done.stdout} {done.stderr}")
        return done

    def start(self):
        if not self.is_running():
            with open(self.path("log"), "a") as log:
                print(f"--- {time.time() - T0:.1f} start", file=log, flush=True)
                self.process = subprocess.Popen(
                    [self.bin, *self.args], cwd=self.dir, stdout=log, stderr=log, env={**os.environ, **self.env}
                )

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def send(self, number):
        if self.is_running():
            self.process.send_signal(number)

    def kill(self, number=signal.SIGKILL):
        if self.process:
            self.send(number)
            self.process.wait()
            self.process = None

    def reboot(self):
        """Kills it, and takes its witness, as a reboot does."""
        self.kill()
        if os.path.exists(self.path("witness")):
            os.remove(self.path("witness"))

    def log(self):
        return open(self.path("log"), errors="replace").read()

    def ready(self):
        status, body = call(self.admin, "/ready")
        return body.decode().strip() if status else "down"

    def is_voting(self):
        return self.ready() == "voting"

    def status(self):
        status, body = call(self.admin, "/status")
        return json.loads(body) if status == 200 else {}


class Postgres:
    def __init__(self, net, name, port):
        self.dir, self.port, self.process = os.path.join(net.dir, name), port, None
        self.programs = os.path.dirname(
            os.path.realpath(shutil.which("initdb") or sorted(glob.glob("/usr/lib/postgresql/*/bin/initdb"))[-1])
        )
        nobody = pwd.getpwnam("nobody")
        self.user = dict(user=nobody.pw_uid, group=nobody.pw_gid, cwd="/")
        os.mkdir(self.dir, 0o700)
        os.chown(self.dir, nobody.pw_uid, nobody.pw_gid)
        subprocess.run(
            [self.programs + "/initdb", "--no-sync", "--auth=trust", "--username=lantern", "--wal-segsize=1", self.dir],
            check=True,
            capture_output=True,
            **self.user,
        )
        self.url = f"postgres://lantern@127.0.0.1:{port}/postgres"
        net.databases.append(self)
        self.start()

    def start(self):
        if not self.process:
            args = [
                "-D",
                self.dir,
                "-h",
                "127.0.0.1",
                "-p",
                str(self.port),
                "-k",
                "",
                "-B",
                "4MB",
                "-N",
                "40",
                "-c",
                "max_wal_size=8MB",
                "-c",
                "min_wal_size=2MB",
            ]
            self.process = subprocess.Popen([self.programs + "/postgres", *args], stderr=subprocess.DEVNULL, **self.user)
            if not wait(lambda: self.sql("SELECT 1") == "1", 30):
                raise RuntimeError("PostgreSQL did not start")

    def kill(self):
        if self.process:
            self.process.send_signal(signal.SIGQUIT)
            self.process.wait()
            self.process = None

    def sql(self, text):
        return subprocess.run([self.programs + "/psql", "-XAt", self.url, "-c", text], capture_output=True, text=True).stdout.strip()


class Network:
    """Node `i` reaches validator `j` at 127.0.<i+1>.<j+1>, so that each link can be cut."""

    def __init__(self, folder):
        self.dir, self.databases, self.validators, self.others = folder, [], [], []

    def found(self, n=4, accounts=16, genesis=(), settings=None, prepare=lambda v: None, founder=BIN):
        self.accounts = [Account() for _ in range(accounts)]
        self.home = Node(self, "home", 40, 11400, [])
        self.home.bin = founder
        self.home.write("balances.csv", "".join(f"{a.address},1000000.00\n" for a in self.accounts))
        for i, key in enumerate(sorted((Account() for _ in range(n)), key=lambda a: a.raw)):
            v = Node(self, f"v{i}", i, 11000 + i, ["validator"])
            v.key, v.bin = key, founder
            v.write("validator.key", f'test = true\nseed = "{bytes(key.key).hex()}"\n')
            v.run("genesis", "describe", "--test", "--network-name", "t", "--name", v.name, "--endpoint", f"127.0.0.1:{v.port}")
            self.validators.append(v)
        self.home.run(
            "genesis",
            "assemble",
            "--test",
            "--network-name",
            "t",
            "--balances",
            "balances.csv",
            "--reserve",
            "0.10",
            "--out",
            "founded",
            *genesis,
            *[v.path("descriptor.json") for v in self.validators],
        )
        self.genesis = g = json.load(open(self.home.path("founded", "genesis.json")))

        def text(s):
            return struct.pack("<I", len(s)) + s.encode()

        p = g["parameters"]
        self.id = hashlib.sha256(
            b"\4"
            + struct.pack("<H", g["version"])
            + text(g["name"])
            + struct.pack("<?BQI", g["test"], g["decimals"], g["epoch"], n)
            + b"".join(text(v.name) + v.key.raw for v in self.validators)
            + struct.pack(
                "<QQQQIQQQQ",
                p["skew_ms"],
                p["delay_ms"],
                p["checkpoint_turn_ms"],
                p["checkpoint_bytes"],
                p["chunk_accounts"],
                int(p["reserve"]),
                int(g["supply"]),
                g["state"]["transfers"],
                g["state"]["accounts"],
            )
            + bytes.fromhex(g["state"]["manifest"])
        ).digest()
        self.give_folder(self.home)
        for v in self.validators:
            self.give_folder(v)
            v.configure(
                network="network",
                listen=f"0.0.0.0:{v.port}",
                admin=f"127.0.0.1:{v.admin}",
                witness="witness",
                verify_threads=1,
                **(settings or {}),
            )
            prepare(v)
            if "anchor" in v.settings:
                v.run("anchor", "setup")
            v.run("init")
        self.gateway = self.add("gateway", 11200, ["gateway"])
        self.gateway.configure(network="network", listen="127.0.0.1:11200", admin="127.0.0.1:11300", require_bbr=False)
        return self

    def give_folder(self, node):
        shutil.copytree(self.home.path("founded"), node.path("network"))
        addresses = [f"127.0.{node.index + 1}.{v.index + 1}:{v.port}" for v in self.validators]
        node.write("network/peers.toml", f'validators = {json.dumps(addresses)}\ngateways = ["http://127.0.0.1:11200"]\n')

    def add(self, name, port, args):
        node = Node(self, name, 20 + len(self.others), port, args)
        self.give_folder(node)
        self.others.append(node)
        return node

    def start(self):
        for node in self.validators + [self.gateway]:
            node.start()
        if not self.all_vote(60) or not self.pay(self.accounts[0], self.accounts[1], seconds=30):
            raise RuntimeError(f"the network did not start: {self.phases()}")
        return self

    def all_vote(self, seconds, validators=None):
        return wait(lambda: all(v.is_voting() for v in validators or self.validators), seconds)

    def phases(self):
        return [v.ready()[:60] for v in self.validators]

    def sign(self, sender, sequence, recipient, amount, reference=bytes(16)):
        body = sender.raw + struct.pack("<Q", sequence) + recipient.raw + struct.pack("<Q", amount) + reference
        signature = sender.key.sign(b"\x10lantern/transfer" + self.id + body).signature
        return {
            "transfer": {
                "sender": sender.address,
                "sequence": sequence,
                "recipient": recipient.address,
                "amount": str(amount),
                "reference": reference.hex(),
            },
            "signature": signature.hex(),
        }

    def send(self, signed, seconds):
        """Returns the receipt, or None."""
        end = time.time() + seconds
        while time.time() < end:
            status, body = call(self.gateway.port, "/v1/transfers", signed, max(0.1, min(5, end - time.time())))
            if status == 200:
                return json.loads(body)
            self.last_problem = status, body[:200]
            time.sleep(0.1)

    def pay(self, sender, recipient, amount=1, seconds=30):
        receipt = self.send(self.sign(sender, sender.next, recipient, amount), seconds)
        sender.next += bool(receipt)
        return receipt

    def pay_until(self, test, seconds=120):
        """Every account pays, until `test` passes."""
        end = time.time() + seconds

        def loop(i):
            while time.time() < end and not done.is_set():
                self.pay(self.accounts[i], self.accounts[i - 1], seconds=20)

        done = threading.Event()
        threads = [threading.Thread(target=loop, args=(i,), daemon=True) for i in range(min(8, len(self.accounts)))]
        [t.start() for t in threads]
        passed = wait(test, seconds)
        done.set()
        [t.join() for t in threads]
        if not passed:
            raise RuntimeError(f"the load did not reach its goal: {self.phases()}")

    def paid(self):
        return sum(a.next for a in self.accounts)

    def stop(self):
        for node in self.validators + self.others + self.databases:
            node.kill()
        if keep := os.environ.get("KEEP"):
            os.makedirs(keep, exist_ok=True)
            for node in self.validators + self.others:
                if os.path.exists(node.path("log")):
                    shutil.copy(node.path("log"), os.path.join(keep, node.name + ".log"))


def main(story):
    """Runs `story(network)` in namespaces of its own. It returns True while the bug shows."""
    if not os.access(BIN, os.X_OK):
        print("set LANTERN_BIN to the folder that holds `lantern`")
        sys.exit(2)
    if "LANTERN_TEST_FOLDER" not in os.environ:
        folder = tempfile.mkdtemp()
        try:
            users = ["--map-root-user"] if os.getuid() else []
            code = subprocess.call(
                ["unshare", *users, "--net", "--mount", sys.executable, "-B", *sys.argv], env={**os.environ, "LANTERN_TEST_FOLDER": folder}
            )
        finally:
            os.rmdir(folder)
        sys.exit({10: 0, 11: 1}.get(code, 2))
    net, code = Network(os.environ["LANTERN_TEST_FOLDER"]), 2
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g,mode=755", "tmpfs", net.dir], check=True)
        code = 11 if story(net) else 10
        say("THE BUG SHOWS" if code == 11 else "the bug does not show")
    except BaseException:
        traceback.print_exc()
    finally:
        net.stop()
    os._exit(code)
