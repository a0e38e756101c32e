"""What the scripts share: a throwaway network of four validators on loopback.

LANTERN_BIN names the folder that holds `lantern`. Scripts for the Python SDK need `lantern_pay` to be importable, or
LANTERN_WHEEL to name its wheel (or a folder that holds it). LANTERN_PORTS is the range of ports, by default 22000-22999.
Exit status 1 means that the fault is there, 0 that it is gone, and 2 that the set-up or a control failed.
"""

import glob
import http.client
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
import zipfile

_first, _last = map(int, os.environ.get("LANTERN_PORTS", "22000-22999").split("-"))
_given = set()


def port():
    while True:
        number = random.randint(_first, _last)
        with socket.socket() as s:
            try:
                s.bind(("127.0.0.1", number))
            except OSError:
                continue
        if number not in _given:
            _given.add(number)
            return number


def wait(test, seconds, step=0.05):
    """The first true value of `test`, or None if there is none in time."""
    end = time.time() + seconds
    while time.time() < end:
        if value := test():
            return value
        time.sleep(step)


def call(number, path, body=None, headers={}, method=None, timeout=20):
    """Status and body. The status is 0 if there was no answer."""
    link = http.client.HTTPConnection("127.0.0.1", number, timeout=timeout)
    try:
        link.request(
            method or ("GET" if body is None else "POST"),
            path,
            None if body is None else json.dumps(body),
            {"Content-Type": "application/json", **headers},
        )
        answer = link.getresponse()
        text = answer.read().decode()
        return answer.status, json.loads(text) if "json" in (answer.getheader("content-type") or "") else text
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error)
    finally:
        link.close()


def save(path, content):
    with open(path, "wb") as file:
        file.write(content if isinstance(content, bytes) else content.encode())
    return path


def edit(path, change):
    save(path, change(open(path).read()))


class Rig:
    def __init__(self):
        self.binary = os.path.abspath(os.path.join(os.environ["LANTERN_BIN"], "lantern"))
        self.wheel = os.environ.get("LANTERN_WHEEL") and os.path.abspath(os.environ["LANTERN_WHEEL"])
        self.dir = tempfile.mkdtemp(prefix="lantern-")
        os.chmod(self.dir, 0o755)
        os.chdir(self.dir)
        self.children, self.faults = [], 0
        for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
            del os.environ[name]
        self.env = {**os.environ, "LANTERN_NETWORK": self.dir + "/network"}

    def found(self, *options):
        """Writes the network's folder. Alice has 100,000.00 USD, and Bob, Carol and Dave have 10.00 each."""
        self.alice, self.bob, self.carol, self.dave = map(self.wallet, ("alice", "bob", "carol", "dave"))
        save("opening.csv", f"address,amount\n{self.alice},100000\n{self.bob},10\n{self.carol},10\n{self.dave},10\n")
        self.gateway_port, self.admins = port(), []
        for index in range(4):
            os.mkdir(folder := f"v{index}")
            listen = port()
            self.admins.append(port())
            self.lantern(
                "genesis",
                "describe",
                "--test",
                "--network-name",
                "trial",
                "--name",
                folder,
                "--endpoint",
                f"127.0.0.1:{listen}",
                cwd=folder,
            )
            save(
                folder + "/validator.toml",
                f'network = "../network"\nkey = "validator.key"\nstore = "store"\nwitness = "witness"\n'
                f'listen = "127.0.0.1:{listen}"\nadmin = "127.0.0.1:{self.admins[-1]}"\nio_threads = 1\nverify_threads = 1\n',
            )
        self.lantern(
            "genesis",
            "assemble",
            "--test",
            "--network-name",
            "trial",
            "--asset",
            "USD",
            "--balances",
            "opening.csv",
            "--reserve",
            "0.01",
            "--checkpoint-turn-ms",
            "2000",
            "--gateway",
            f"http://127.0.0.1:{self.gateway_port}",
            *options,
            *glob.glob("v?/descriptor.json"),
        )
        save("gateway.toml", f'network = "network"\nlisten = "127.0.0.1:{self.gateway_port}"\n')
        for index in range(4):
            self.lantern("init", "--config", f"v{index}/validator.toml")

    def validator(self, index, **env):
        return self.spawn(f"v{index}", self.binary, "validator", "--config", f"v{index}/validator.toml", env=env)

    def start(self, env_of_first={}):
        self.validators = [self.validator(index, **(env_of_first if index == 0 else {})) for index in range(4)]
        self.gateway = self.spawn("gateway", self.binary, "gateway", "--config", "gateway.toml")
        assert wait(lambda: call(self.gateway_port, "/ready")[0] == 200, 60), "the network did not start"

    def boot(self, *options):
        self.found(*options)
        self.start()

    def spawn(self, log, *command, env={}, **more):
        out = open(log + ".log", "a")
        child = subprocess.Popen(
            command, stdout=out, stderr=out, stdin=subprocess.DEVNULL, env={**self.env, **env}, start_new_session=True, **more
        )
        self.children.append(child)
        return child

    def lantern(self, *arguments, check=True, env={}, **more):
        done = subprocess.run(
            [self.binary, *arguments],
            env={**self.env, **env},
            capture_output=True,
            text=True,
            stdin=subprocess.DEVNULL,
            timeout=120,
            **more,
        )
        assert not check or done.returncode == 0, (arguments, done.stdout, done.stderr)
        done.said = " ".join((done.stdout + done.stderr).split())
        return done

    def wallet(self, name):
        self.lantern("wallet", "create", "--test", "--wallet", name)
        return json.loads(self.lantern("address", "--json", "--wallet", name).stdout)["address"]

    def balance(self, address):
        return int(json.loads(self.lantern("balance", address, "--json").stdout)["balance"])

    def python(self, source, *arguments, timeout=90):
        """Runs `source` in a new interpreter that can import the SDK."""
        env = dict(self.env)
        if self.wheel:
            if not os.path.isdir("sdk"):
                zipfile.ZipFile(glob.glob(self.wheel + "/*.whl")[0] if os.path.isdir(self.wheel) else self.wheel).extractall("sdk")
            env["PYTHONPATH"] = self.dir + "/sdk"
        subprocess.run([sys.executable, "-c", "import lantern_pay"], env=env, check=True)
        return subprocess.run(
            [sys.executable, save("program.py", source), *arguments], env=env, capture_output=True, text=True, timeout=timeout
        )

    def check(self, what, is_right, got):
        print(("ok    " if is_right else "FAULT ") + f"{what}: {got}", flush=True)
        self.faults += not is_right

    def close(self):
        for child in reversed(self.children):
            if child.poll() is None:
                # SIGQUIT makes PostgreSQL end its own children.
                child.send_signal(signal.SIGQUIT if child.args[0].endswith("/postgres") else signal.SIGKILL)
                child.wait()
        os.chdir("/")
        shutil.rmtree(self.dir, ignore_errors=True)


class Shop:
    """A merchant service with a wallet of its own."""

    def __init__(self, rig, *options, wallet=None, start=True):
        self.rig, self.port, self.file = rig, port(), "shop/merchant.toml"
        os.makedirs("shop", exist_ok=True)
        if not wallet:
            self.account = rig.wallet(wallet := "shop/wallet")
        self.key = json.loads(
            rig.lantern(
                "merchant",
                "init",
                "--json",
                "--config",
                self.file,
                "--name",
                "Shop",
                "--wallet",
                wallet,
                "--listen",
                f"127.0.0.1:{self.port}",
                *options,
            ).stdout
        )["api_key"]
        edit(self.file, lambda text: 'witnesses = "witnesses"\n' + text)
        os.mkdir("shop/witnesses")
        self.url = f"http://127.0.0.1:{self.port}"
        if start:
            assert self.start(), "the service did not start: " + open("shop.log").read()

    def start(self, env={}):
        self.process = self.rig.spawn("shop", self.rig.binary, "merchant", "--config", self.file, env=env)
        wait(lambda: self.process.poll() is not None or call(self.port, "/health")[0] == 200, 30)
        return call(self.port, "/health")[0] == 200

    def api(self, path, body=None, key=None, **more):
        headers = {"Authorization": "Bearer " + self.key, **({"Idempotency-Key": key} if key else {})}
        return call(self.port, "/v1/" + path, body, headers, **more)


AS_POSTGRES = {"user": "postgres", "group": "postgres"} if os.geteuid() == 0 else {}


class Postgres:
    """PGBIN may name PostgreSQL's folder."""

    def __init__(self, rig, *settings):
        self.port = port()
        self.bin = os.environ.get("PGBIN") or sorted(glob.glob("/usr/lib/postgresql/*/bin"))[-1]
        self.dir = f"{rig.dir}/pg-{self.port}"
        os.mkdir(self.dir, 0o700)
        if AS_POSTGRES:
            shutil.chown(self.dir, "postgres")
        self.tool("initdb", "-D", self.dir, "-U", "postgres", "-A", "trust", "-N", "-E", "UTF8", "--locale", "C.UTF-8")
        edit(self.dir + "/pg_hba.conf", lambda text: "host all postgres 127.0.0.1/32 trust\nhost all all 127.0.0.1/32 scram-sha-256\n")
        settings = [f"port={self.port}", "listen_addresses=127.0.0.1", "unix_socket_directories=", *settings]
        self.process = rig.spawn("postgres", self.bin + "/postgres", "-D", self.dir, *["--" + s for s in settings], **AS_POSTGRES)
        self.url = f"postgres://postgres@127.0.0.1:{self.port}/postgres"
        assert wait(lambda: subprocess.run([self.bin + "/pg_isready", "-q", "-d", self.url]).returncode == 0, 30), open(
            "postgres.log"
        ).read()

    def tool(self, name, *arguments):
        done = subprocess.run([f"{self.bin}/{name}", *arguments], capture_output=True, text=True, **AS_POSTGRES)
        assert done.returncode == 0, done.stderr
        return done.stdout.strip()

    def sql(self, statement, url=None):
        return self.tool("psql", "-XAtw", "-d", url or self.url, "-c", statement)


def run(test):
    if "LANTERN_BIN" not in os.environ:
        print(__doc__)
        sys.exit(2)
    rig = Rig()
    try:
        test(rig)
        status = int(rig.faults > 0)
    except BaseException:
        traceback.print_exc()
        status = 2
    rig.close()
    sys.exit(status)
