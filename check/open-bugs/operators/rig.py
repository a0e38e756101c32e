"""Founds a network by the ceremony of docs/operating.md, and runs it as separate processes on loopback.

It needs a network namespace of its own. LANTERN_BIN names the folder of the binaries, and LANTERN_OLD_BIN that of 0.2.0.
With KEEP=1, the work folder stays.
"""

import atexit
import json
import os
import pathlib
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request

BEGAN = time.monotonic()
NEW = os.path.join(os.path.abspath(os.environ.get("LANTERN_BIN", "target/release")), "lantern")
OLD = os.path.join(os.path.abspath(os.environ.get("LANTERN_OLD_BIN", "missing")), "lantern")
WORK = pathlib.Path(tempfile.mkdtemp(prefix="lantern-"))
MEMORY = pathlib.Path(tempfile.mkdtemp(prefix="lantern-", dir="/dev/shm"))
CHILDREN = []
os.chmod(WORK, 0o755)
os.chmod(MEMORY, 0o755)
os.chdir(WORK)
(WORK / "passphrase").write_text("only a test\n")
for name in [it for it in os.environ if it.lower().endswith("_proxy")]:
    del os.environ[name]
os.environ.update(HOME=str(WORK), NO_COLOR="1", LANTERN_PASSPHRASE_FILE=str(WORK / "passphrase"))


def say(*words):
    print(f"[{time.monotonic() - BEGAN:5.1f}]", *words, flush=True)


def cannot(why):
    say("COULD NOT RUN:", why)
    sys.exit(2)


def need(is_so, why):
    if not is_so:
        cannot(why)


def verdict(shows, why=""):
    say("THE BUG SHOWS." if shows else "The bug is gone.", why if shows else "")
    sys.exit(1 if shows else 0)


def crashed(*error):
    traceback.print_exception(*error)
    clean()
    os._exit(2)


@atexit.register
def clean():
    for child in CHILDREN:
        if child.poll() is None:
            child.kill()
            child.wait()
    shutil.rmtree(MEMORY, ignore_errors=True)
    if os.environ.get("KEEP"):
        print("kept", WORK, flush=True)
    else:
        shutil.rmtree(WORK, ignore_errors=True)


sys.excepthook = crashed
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
need(os.access(NEW, os.X_OK), "set LANTERN_BIN")


def need_old():
    need(os.access(OLD, os.X_OK), "set LANTERN_OLD_BIN")


def run(*args, bin=None, cwd=None, check=True, timeout=120, env=None):
    """Runs one command. The result's `text` has both its outputs."""
    command = [bin or NEW, *map(str, args)]
    try:
        done = subprocess.run(
            command, cwd=cwd, capture_output=True, text=True, timeout=timeout, stdin=subprocess.DEVNULL, env={**os.environ, **(env or {})}
        )
    except subprocess.TimeoutExpired:
        done = subprocess.CompletedProcess(command, 124, "", "timed out")
    done.text = (done.stdout + done.stderr).strip()
    need(not check or done.returncode == 0, f"{' '.join(command[1:])}: {done.returncode}: {done.text}")
    return done


def ask(*args, **how):
    return json.loads(run("--json", *args, **how).stdout.splitlines()[-1])


def spawn(command, log, cwd=None, env=None):
    child = subprocess.Popen(
        list(map(str, command)),
        cwd=cwd,
        stdin=subprocess.DEVNULL,
        stdout=open(log, "a"),
        stderr=subprocess.STDOUT,
        env={**os.environ, **(env or {})},
    )
    CHILDREN.append(child)
    return child


def end(child, how=signal.SIGTERM):
    if child and child.poll() is None:
        child.send_signal(how)
        child.send_signal(signal.SIGCONT)
        child.wait()


def http(url, body=None, headers=None, timeout=5, raw=False):
    """The status and the body. The status is 0 if nothing answers."""
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(url, data, {"Content-Type": "application/json", **(headers or {})})
    try:
        with urllib.request.urlopen(request, timeout=timeout) as answer:
            status, data = answer.status, answer.read()
    except urllib.error.HTTPError as error:
        status, data = error.code, error.read()
    except Exception as error:
        return 0, str(error)
    if raw:
        return status, data
    try:
        return status, json.loads(data)
    except ValueError:
        return status, data.decode(errors="replace").strip()


def within(seconds, is_so, pause=0.2):
    deadline = time.monotonic() + seconds
    while not (result := is_so()) and time.monotonic() < deadline:
        time.sleep(pause)
    return result


def wallet(name, test=False, bin=None):
    """Makes a wallet, and returns its address."""
    run("wallet", "create", "--wallet", WORK / name, *(["--test"] if test else []), bin=bin)
    return run("address", "--wallet", WORK / name, bin=bin).stdout.strip()


def read_balances(path):
    return dict(line.split(",") for line in pathlib.Path(path).read_text().split()[1:])


class Validator:
    """One operator's machine: a folder with the key, the settings, the network folder and the store."""

    def __init__(self, folder, port, bin=None):
        self.folder, self.port, self.bin, self.process = pathlib.Path(folder), port, bin or NEW, None
        self.folder.mkdir(parents=True)
        self.store, self.log = self.folder / "store", self.folder / "log"
        self.witness = MEMORY / str(self.folder.relative_to(WORK)).replace("/", "-")
        self.endpoint, self.admin = f"127.0.0.1:{port}", f"http://127.0.0.1:{port + 1}"
        self.settings = {}
        self.prefix = []
        self.set(
            listen=self.endpoint, admin=f"127.0.0.1:{port + 1}", witness=str(self.witness), anchor="none", vault="none", verify_threads=2
        )

    def set(self, **settings):
        self.settings = {key: value for key, value in {**self.settings, **settings}.items() if value is not None}
        (self.folder / "validator.toml").write_text("".join(f"{key} = {json.dumps(it)}\n" for key, it in self.settings.items()))

    def run(self, *args, **how):
        return run(*args, cwd=self.folder, **{"bin": self.bin, **how})

    def start(self, bin=None):
        self.bin = bin or self.bin
        self.process = spawn([*self.prefix, self.bin, "validator"], self.log, self.folder)

    def stop(self, how=signal.SIGTERM):
        end(self.process, how)

    def reboot(self):
        self.stop(signal.SIGKILL)
        self.witness.unlink(missing_ok=True)

    def ready(self):
        return "exited" if self.process.poll() is not None else http(self.admin + "/ready")[1]

    def votes(self):
        return self.ready() == "voting"

    def status(self):
        code, status = http(self.admin + "/status")
        return status if code == 200 else {}

    def metric(self, name):
        lines = str(http(self.admin + "/metrics")[1]).splitlines()
        return next(
            (float(it.split()[-1]) for it in lines if it.startswith((f"lantern_validator_{name} ", f"lantern_validator_{name}{{"))), None
        )

    def tail(self, lines=3):
        return "\n".join(it[:400] for it in self.log.read_text().splitlines()[-lines:])


class Network:
    """`validators` are in order of seat. `folder` is the published network folder, and `founding` a copy that nothing updates."""

    def __init__(self, name, balances, *options, size=4, port=17000, test=False, bin=None, reserve="0.10", turn_ms=3000):
        self.root, self.bin, self.port, self.gateway_process = WORK / name, bin or NEW, port, None
        self.folder, self.founding = self.root / "network", self.root / "founding"
        self.url, self.indexer_url = f"http://127.0.0.1:{port + 500}", f"http://127.0.0.1:{port + 510}"
        machines = [Validator(self.root / f"v{n}", port + 10 * n, bin) for n in range(size)]
        flag = ["--test"] if test else []
        for n, it in enumerate(machines):
            it.run("genesis", "describe", "--network-name", name, "--name", f"Operator {n}", "--endpoint", it.endpoint, *flag)
        if isinstance(balances, dict):
            (self.root / "balances.csv").write_text("address,amount\n" + "".join(f"{a},{b}\n" for a, b in balances.items()))
            balances = self.root / "balances.csv"
        run(
            "genesis",
            "assemble",
            "--network-name",
            name,
            "--asset",
            "USD",
            "--balances",
            balances,
            "--reserve",
            reserve,
            "--gateway",
            self.url,
            "--checkpoint-turn-ms",
            turn_ms,
            "--out",
            self.folder,
            *flag,
            *options,
            *[it.folder / "descriptor.json" for it in machines],
            bin=bin,
        )
        shutil.copytree(self.folder, self.founding)
        names = [it["name"] for it in json.loads((self.folder / "genesis.json").read_text())["validators"]]
        self.validators = [machines[int(it.split()[1])] for it in names]
        for it in machines:
            shutil.copytree(self.folder, it.folder / "network")

    def start(self):
        for it in self.validators:
            it.run("init")
            it.start()
        self.gateway()
        self.all_vote()
        return self

    def gateway(self, bin=None, prefix=()):
        folder = self.root / "gateway"
        if not folder.exists():
            shutil.copytree(self.folder, folder / "network")
            (folder / "gateway.toml").write_text(
                f'network = "network"\nlisten = "127.0.0.1:{self.port + 500}"\nadmin = "127.0.0.1:{self.port + 501}"\nrequire_bbr = false\n'
            )
        end(self.gateway_process)
        self.gateway_process = spawn([*prefix, bin or self.bin, "gateway"], folder / "log", folder)

    def indexer(self, *options, bin=None, name="indexer", port=None, prefix=()):
        folder = self.root / name
        if not (folder / "network").exists():
            shutil.copytree(self.folder, folder / "network")
        return spawn(
            [*prefix, bin or self.bin, "indexer", "--network", "network", "--listen", f"127.0.0.1:{port or self.port + 510}", *options],
            folder / "log",
            folder,
        )

    def all_vote(self, seconds=90):
        for seat, it in enumerate(self.validators):
            need(within(seconds, it.votes), f"validator {seat} does not vote: {it.ready()}\n{it.tail()}")
        if self.gateway_process and self.gateway_process.poll() is None:
            need(within(30, lambda: http(f"http://127.0.0.1:{self.port + 501}/ready")[0] == 200), "the gateway is not ready")

    def stop(self):
        for it in self.validators:
            it.stop()
        end(self.gateway_process)

    def run(self, *args, **how):
        return run(*args, "--network", self.folder, **{"bin": self.bin, **how})

    def ask(self, *args, **how):
        return ask(*args, "--network", self.folder, **{"bin": self.bin, **how})

    def pay(self, payer, to, amount, *more, **how):
        return self.run("pay", to, amount, "--wallet", WORK / payer, *more, **how)

    def checkpointed(self):
        done = self.run("--json", "audit", check=False)
        return json.loads(done.stdout.splitlines()[0])["state"]["transfers"] if done.returncode == 0 else -1

    def open_roster(self, *what, approvers=None):
        """Drafts, approves and awaits a roster, as docs/rosters.md says."""
        draft = self.root / "roster.json"
        draft.unlink(missing_ok=True)
        number = self.ask("roster", "draft", *what, "--out", draft, bin=NEW)["draft"]["number"]
        for it in approvers or self.validators:
            it.run("roster", "approve", draft, bin=NEW)
        self.run("roster", "status", "--until", number, bin=NEW)


class Postgres:
    """One server on "another machine": a network namespace of its own, at 10.91.0.2."""

    def __init__(self, *databases):
        import glob

        self.tools = os.environ.get("PG_BIN") or max(glob.glob("/usr/lib/postgresql/*/bin"), default=None)
        need(self.tools, "no PostgreSQL")
        self.host = spawn(["unshare", "-n", "sleep", "infinity"], os.devnull)
        within(5, lambda: os.readlink(f"/proc/{self.host.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 0.02)
        self.there = ["nsenter", "-t", str(self.host.pid), "-n"]
        subprocess.run(
            f"ip link add pg0 type veth peer name eth0 netns {self.host.pid} && ip addr add 10.91.0.1/24 dev pg0 && ip link set pg0 up && "
            f"{' '.join(self.there)} sh -c 'ip link set lo up; ip addr add 10.91.0.2/24 dev eth0; ip link set eth0 up'",
            shell=True,
            check=True,
        )
        self.nobody, self.data = ["setpriv", "--reuid", "65534", "--regid", "65534", "--clear-groups"], WORK / "pg"
        self.data.mkdir(0o700)
        os.chown(self.data, 65534, 65534)
        subprocess.run(
            [*self.nobody, f"{self.tools}/initdb", "-N", "-D", self.data, "-U", "lantern", "-A", "trust", "-E", "UTF8"],
            check=True,
            capture_output=True,
        )
        with open(self.data / "postgresql.conf", "a") as file:
            file.write("listen_addresses='*'\nunix_socket_directories=''\nshared_buffers=16MB\n")
        with open(self.data / "pg_hba.conf", "a") as file:
            file.write("host all all 10.91.0.0/24 trust\n")
        self.start()
        atexit.register(self.stop)
        for name in databases:
            self.sql("postgres", f"CREATE DATABASE {name}")

    def start(self):
        self.process = spawn([*self.there, *self.nobody, f"{self.tools}/postgres", "-D", self.data], WORK / "pg.log")
        need(within(30, lambda: self.sql("postgres", "SELECT 1") == "1"), "PostgreSQL does not start")

    def stop(self):
        end(self.process, signal.SIGQUIT)

    def url(self, name):
        return f"postgres://lantern@10.91.0.2/{name}?sslmode=disable"

    def sql(self, name, text):
        return subprocess.run([f"{self.tools}/psql", "-qAt", self.url(name), "-c", text], capture_output=True, text=True).stdout.strip()


class Shop:
    """A merchant service in a folder of its own, with its own copy of the network folder."""

    def __init__(self, net, wallet, *options, name="shop", bin=None, settings="", top=""):
        self.folder, self.bin, self.process = net.root / name, bin or net.bin, None
        self.url = f"http://127.0.0.1:{net.port + 520}"
        shutil.copytree(net.folder, self.folder / "network")
        self.key = ask(
            "merchant",
            "init",
            "--name",
            "Shop",
            "--wallet",
            WORK / wallet,
            "--listen",
            self.url[7:],
            "--network",
            "network",
            *([] if "--send-log-table" in options else ["--send-log-table", "none"]),
            *([] if self.bin == OLD else ["--public-url", f"http://localhost:{net.port + 520}"]),
            *options,
            bin=self.bin,
            cwd=self.folder,
        )["api_key"]
        self.settings = self.folder / "merchant.toml"
        self.settings.write_text(top + self.settings.read_text() + settings)

    def add_key(self, name, scopes):
        return ask("merchant", "key", name, "--scopes", scopes, bin=self.bin, cwd=self.folder)["api_key"]

    def start(self, bin=None, prefix=()):
        self.bin = bin or self.bin
        self.process = spawn([*prefix, self.bin, "merchant"], self.folder / "log", self.folder)
        need(
            within(60, lambda: self.process.poll() is not None or http(self.url + "/ready")[0] == 200) and self.process.poll() is None,
            "the shop does not start: " + (self.folder / "log").read_text()[-800:],
        )

    def stop(self):
        end(self.process)

    def call(self, path, body=None, key=None, once=None, timeout=70):
        headers = {"Authorization": f"Bearer {key or self.key}", **({"Idempotency-Key": once} if once else {})}
        return http(f"{self.url}/v1/{path}", body, headers, timeout)

    def api(self, path, body=None, **how):
        status, answer = self.call(path, body, **how)
        need(200 <= status < 300, f"{path}: {status} {answer}")
        return answer
