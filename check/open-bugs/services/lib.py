"""Starts a small network and merchant services as separate processes, in a network namespace of its own.

Needs: root (for `unshare -n`), Python with pynacl and requests, and $LANTERN_BIN.
PostgreSQL is found by $PG_BIN or `pg_config --bindir`. Work goes in $TMPDIR, and is deleted.
"""

import glob
import hashlib
import json
import os
import random
import re
import shutil
import signal
import sqlite3
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback

try:
    import nacl.signing
    import requests
except ImportError as error:
    print("cannot run:", error)
    sys.exit(2)

LANTERN = os.path.join(os.environ.get("LANTERN_BIN", ""), "lantern")
PROCS, ROOT = [], None
CHARS = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"


def main(test):
    """Runs `test`, which gives True while the bug shows."""
    global ROOT
    if not os.access(LANTERN, os.X_OK):
        print("cannot run: set LANTERN_BIN")
        sys.exit(2)
    if not os.environ.get("IN_OWN_NETNS"):
        if subprocess.run(["unshare", "-nm", "true"]).returncode:
            print("cannot run: no network namespace")
            sys.exit(2)
        os.environ["IN_OWN_NETNS"] = "1"
        os.execvp("unshare", ["unshare", "-nm", sys.executable, "-u", *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    for name in list(os.environ):
        if name.lower().endswith("_proxy"):
            del os.environ[name]
    ROOT = tempfile.mkdtemp(prefix="lantern-h-")
    os.chmod(ROOT, 0o755)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    code = 2
    try:
        code = 1 if test() else 0
        print("BUG SHOWS" if code else "no bug seen")
    except BaseException:
        traceback.print_exc()
    finally:
        for proc in PROCS:
            proc.kill()
        for it in glob.glob(path("*")):
            if os.path.ismount(it):
                subprocess.run(["umount", "-l", it])
        if os.environ.get("KEEP"):
            print("kept", ROOT)
        else:
            shutil.rmtree(ROOT, ignore_errors=True)
        sys.stdout.flush()
        os._exit(code)


def path(*parts):
    return os.path.join(ROOT, *parts)


def now():
    return int(time.time() * 1000)


def log(*words):
    print(time.strftime("%H:%M:%S"), *words, flush=True)


def until(check, seconds=60, what="", pause=0.1):
    end = time.time() + seconds
    while True:
        try:
            found = check()
            if found:
                return found
        except requests.RequestException:
            pass
        if time.time() > end:
            raise TimeoutError(what or "waited too long")
        time.sleep(pause)


def lantern(*args, check=True, bin=None):
    done = subprocess.run(
        [bin or LANTERN, "--json", *map(str, args)],
        capture_output=True,
        text=True,
        cwd=ROOT,
        env={**os.environ, "LANTERN_NETWORK": path("net/network"), "HOME": ROOT},
    )
    if check and done.returncode:
        raise RuntimeError(f"{args}: {done.stdout}{done.stderr}")
    lines = done.stdout.strip().splitlines()
    return json.loads(lines[-1]) if lines else None


class Proc:
    def __init__(self, name, argv, **options):
        self.name, self.argv, self.options, self.p = name, argv, options, None
        PROCS.append(self)

    def start(self):
        out = open(path(self.name + ".log"), "ab")
        self.p = subprocess.Popen(
            self.argv, stdout=out, stderr=out, stdin=subprocess.DEVNULL, cwd=ROOT, start_new_session=True, **self.options
        )
        return self

    def alive(self):
        return self.p is not None and self.p.poll() is None

    def signal(self, number):
        if self.alive():
            os.kill(self.p.pid, number)

    def kill(self):
        if self.alive():
            os.killpg(self.p.pid, signal.SIGKILL)
            self.p.wait()

    def pause(self):
        self.signal(signal.SIGSTOP)

    def resume(self):
        self.signal(signal.SIGCONT)

    def output(self):
        return open(path(self.name + ".log"), errors="replace").read()


def _polymod(values):
    check = 1
    for value in values:
        top, check = check >> 25, (check & 0x1FFFFFF) << 5 ^ value
        for i, g in enumerate([0x3B6A57B2, 0x26508E6D, 0x1EA119FA, 0x3D4233DD, 0x2A1462B3]):
            check ^= g if top >> i & 1 else 0
    return check


def address(key):
    bits = int.from_bytes(key, "big") << 4
    data = [bits >> 5 * (51 - i) & 31 for i in range(52)]
    mod = _polymod([3, 3, 0, 12, 16] + data + [0] * 6) ^ 0x2BC830A3
    return "lp1" + "".join(CHARS[d] for d in data + [mod >> 5 * (5 - i) & 31 for i in range(6)])


def key_of(text):
    bits = 0
    for char in text[3:-6]:
        bits = bits << 5 | CHARS.index(char)
    return (bits >> 4).to_bytes(32, "big")


_local = threading.local()


def session():
    if not hasattr(_local, "s"):
        _local.s = requests.Session()
        _local.s.trust_env = False
    return _local.s


class Net:
    def __init__(self, gateways=1, indexer=False, options=(), validator_settings=lambda text: text):
        lantern("localnet", "--prepare", "--dir", path("net"), "--gateways", gateways, "--port", 16000, *options)
        peers = open(path("net/network/peers.toml")).read()
        self.urls = re.findall(r'"(http://[^"]+)"', peers.split("gateways")[1].split("]")[0])
        peers = re.sub(r"indexers = \[[^\]]*\]\n", "", peers)
        if indexer:
            peers += 'indexers = ["http://127.0.0.1:16404"]\n'
        open(path("net/network/peers.toml"), "w").write(peers)
        self.validators, self.gateways = [], []
        for i in range(4):
            config = path(f"net/validators/{i}/validator.toml")
            text = validator_settings(open(config).read())
            open(config, "w").write(text)
            self.validators.append(Proc(f"validator{i}", [LANTERN, "validator", "--config", config]).start())
        for i in range(gateways):
            self.gateways.append(Proc(f"gateway{i}", [LANTERN, "gateway", "--config", path(f"net/gateways/{i}/gateway.toml")]).start())
        if indexer:
            self.indexer = self.new_indexer("indexer", 16404).start()
        for url in self.urls:
            until(lambda: session().get(url + "/ready", timeout=2).ok, 90, "gateway")
        g = json.load(open(path("net/network/genesis.json")))

        def text(s):
            return struct.pack("<I", len(s.encode())) + s.encode()

        p, s = g["parameters"], g["state"]
        raw = (
            struct.pack("<H", g["version"])
            + text(g["name"])
            + struct.pack("<?BQI", g["test"], g["decimals"], g["epoch"], len(g["validators"]))
        )
        raw += b"".join(text(v["name"]) + key_of(v["key"]) for v in g["validators"])
        raw += (
            struct.pack(
                "<QQQQIQQQQ",
                p["skew_ms"],
                p["delay_ms"],
                p["checkpoint_turn_ms"],
                p["checkpoint_bytes"],
                p["chunk_accounts"],
                int(p["reserve"]),
                int(g["supply"]),
                s["transfers"],
                s["accounts"],
            )
            + bytes.fromhex(s["manifest"])
            + g.get("asset", "").encode()
        )
        self.id = hashlib.sha256(b"\x04" + raw).digest()
        self.bank = Payer(self)
        lantern("pay", self.bank.address, "100000000.00", "--wallet", path("net/wallets/faucet"))

    def new_indexer(self, name, port, *more):
        return Proc(
            name, [LANTERN, "indexer", "--network", path("net/network"), "--data", path(name), "--listen", f"127.0.0.1:{port}", *more]
        )

    def payer(self, funds=10_000_000):
        payer = Payer(self)
        self.bank.pay(payer.address, funds)
        return payer

    def balance(self, account):
        """In the smallest unit, by a quorum read."""
        return int(lantern("balance", account)["balance"])


class Payer:
    def __init__(self, net):
        self.net, self.key, self.next = net, nacl.signing.SigningKey.generate(), 0
        self.address, self.lock = address(bytes(self.key.verify_key)), threading.Lock()

    def sign(self, recipient, amount, reference="00" * 16, sequence=None):
        sequence = self.next if sequence is None else sequence
        raw = key_of(self.address) + struct.pack("<Q", sequence) + key_of(recipient) + struct.pack("<Q", amount) + bytes.fromhex(reference)
        signature = self.key.sign(b"\x10lantern/transfer" + self.net.id + raw).signature
        return {
            "transfer": {
                "sender": self.address,
                "sequence": sequence,
                "recipient": recipient,
                "amount": str(amount),
                "reference": reference,
            },
            "signature": signature.hex(),
        }

    def pay(self, recipient, amount, reference="00" * 16, seconds=180):
        """Gives the receipt."""
        with self.lock:
            signed, end = self.sign(recipient, amount, reference), time.time() + seconds
            while True:
                try:
                    answer = session().post(random.choice(self.net.urls) + "/v1/transfers", json=signed, timeout=4)
                    if answer.status_code == 200:
                        self.next += 1
                        return answer.json()
                    problem = answer.text
                except requests.RequestException as error:
                    problem = error
                if time.time() > end:
                    raise TimeoutError(problem)
                time.sleep(0.1)


class Shop:
    """One account's service. Each instance has its own folder, with a copy of the wallet."""

    def __init__(
        self,
        net,
        name="shop",
        port=16100,
        instances=1,
        database=None,
        table=None,
        hooks=None,
        top="",
        tail="",
        keys={},
        funds=0,
        keyless=False,
        early=0,
        old=False,
    ):
        self.net, self.name = net, name
        first = path(name + "0")
        os.makedirs(first, exist_ok=True)
        lantern("wallet", "create", "--test", "--wallet", first + "/hot")
        self.address = lantern("address", "--wallet", first + "/hot")["address"]
        if early:
            net.bank.pay(self.address, early)
        config = first + "/merchant.toml"
        args = [
            "merchant",
            "init",
            "--config",
            config,
            "--name",
            name,
            "--listen",
            f"127.0.0.1:{port}",
            "--database",
            database or "merchant.db",
        ]
        args += ["--account", self.address] if keyless else ["--wallet", first + "/hot"]
        if table:
            args += ["--send-log-table", table]
        if hooks:
            args += ["--webhook", hooks.url]
        self.key = lantern(*args)["api_key"]
        open(config, "a").write("\n" + tail + "\n")
        self.keys = {
            who: lantern("merchant", "key", who, "--scopes", scopes, "--config", config)["api_key"] for who, scopes in keys.items()
        }
        text = open(config).read()
        text = re.sub(r"(?m)^wallet = .*$", 'wallet = "hot"', text)
        if not database:
            text = re.sub(r"(?m)^database = .*$", 'database = "merchant.db"', text)
        self.instances, self.urls = [], []
        for i in range(instances):
            folder = path(f"{name}{i}")
            if i:
                shutil.copytree(first + "/hot", folder + "/hot")
            own = re.sub(r"(?m)^listen = .*$", f'listen = "127.0.0.1:{port + i}"', text)
            os.mkdir(path(f"{name}{i}-witness"))
            open(folder + "/merchant.toml", "w").write(f'instance = "{name}{i}"\nwitnesses = "{folder}-witness"\n{top}\n' + own)
            self.instances.append(Proc(f"{name}{i}", [LANTERN, "merchant", "--config", folder + "/merchant.toml"]))
            self.urls.append(f"http://127.0.0.1:{port + i}")
        for instance, url in zip(self.instances, self.urls):
            instance.start()
            until(lambda: session().get(url + ("/health" if old else "/ready"), timeout=2).ok, 60, "merchant")
        if funds:
            net.bank.pay(self.address, funds)
        self.healthy()

    def healthy(self, seconds=60):
        for url in self.urls:
            until(lambda: session().get(url + "/health", timeout=5).ok, seconds, "health")

    def call(self, method, route, body=None, idem=None, key=None, at=0, timeout=20):
        headers = {"Authorization": "Bearer " + (self.keys[key] if key else self.key)}
        if idem:
            headers["Idempotency-Key"] = idem
        return session().request(method, f"{self.urls[at]}/v1/{route}", json=body, headers=headers, timeout=timeout)

    def ok(self, *args, **options):
        def attempt():
            answer = self.call(*args, **options)
            if answer.status_code < 500 and not answer.ok:
                raise RuntimeError(f"{args}: {answer.text}")
            return [answer] if answer.ok else None

        answer = until(attempt, 90, str(args))[0]
        return answer.json() if "json" in answer.headers["content-type"] else answer.text

    def get(self, route, **options):
        return self.ok("GET", route, **options)

    def post(self, route, body=None, idem=None, **options):
        return self.ok("POST", route, body, idem, **options)

    def all(self, route, by="id", **options):
        found = []
        while True:
            after = f"{'&' if '?' in route else '?'}after={found[-1][by]}" if found else ""
            page = self.get(route + after, **options)
            if not page:
                return found
            found += page

    def backup(self, file):
        """SQLite, as the guide says."""
        db = sqlite3.connect(path(self.name + "0/merchant.db"), timeout=30)
        db.execute(f"VACUUM INTO '{path(file)}'")
        db.close()

    def restore(self, file):
        self.instances[0].kill()
        for side in glob.glob(path(self.name + "0/merchant.db-*")):
            os.remove(side)
        shutil.copy(path(file), path(self.name + "0/merchant.db"))
        self.instances[0].start()


def units(text):
    return int(text.replace(".", ""))


def relay(port, target, seconds):
    """A TCP proxy on this namespace's loopback, which holds each piece back for `seconds` each way."""
    code = f"""
import socket, threading, time
def pump(source, sink):
    try:
        while data := source.recv(1 << 20):
            time.sleep({seconds}); sink.sendall(data)
    except OSError: pass
    for end in (source, sink):
        try: end.shutdown(2)
        except OSError: pass
server = socket.create_server(("127.0.0.1", {port}))
while True:
    near = server.accept()[0]
    try: far = socket.create_connection(("127.0.0.1", {target}))
    except OSError: near.close(); continue
    for end in (near, far): end.setsockopt(6, socket.TCP_NODELAY, 1)
    for pair in ((near, far), (far, near)): threading.Thread(target=pump, args=pair, daemon=True).start()
"""
    proc = Proc(f"relay{port}", [sys.executable, "-c", code]).start()
    time.sleep(1)
    return proc
