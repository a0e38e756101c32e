"""A small network for the scripts: four validators, gateways, an indexer, and a proxy that can drop transfers.

LANTERN_BIN names the binaries' folder. LANTERN_PORT is the first of 30 free ports (default 15000).
"""

import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.request


class CannotRun(Exception):
    pass


def need(condition, why):
    if not condition:
        raise CannotRun(why)


class Result:
    def __init__(self, done):
        self.rc, self.out, self.err = done.returncode, done.stdout, done.stderr
        self.values = [json.loads(line) for line in self.out.splitlines() if line.startswith("{")]
        self.last = self.values[-1] if self.values else {}
        self.code = self.last.get("code")

    def __str__(self):
        return f"exit {self.rc}: {(self.out or self.err).strip()[:420]}"


class Proxy:
    """Passes TCP on. While `drops` is set, it closes each connection that sends a transfer, as a link that breaks would."""

    def __init__(self, port, target):
        self.url, self.target, self.drops, self.quiet_until = f"http://127.0.0.1:{port}", target, False, 0
        self.marks = [b"POST /v1/transfers", b"GET /v1/stream"]
        self.server = socket.create_server(("127.0.0.1", port))
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self):
        while True:
            try:
                near, _ = self.server.accept()
            except OSError:
                return
            try:
                far = socket.create_connection(("127.0.0.1", self.target))
            except OSError:
                near.close()
                continue
            for one in (near, far):
                one.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=self.pump, args=(near, far, True), daemon=True).start()
            threading.Thread(target=self.pump, args=(far, near, False), daemon=True).start()

    def pump(self, source, sink, is_request):
        try:
            while data := source.recv(65536):
                if is_request and self.drops and any(it in data for it in self.marks):
                    break
                time.sleep(max(self.quiet_until - time.time(), 0) * is_request)
                sink.sendall(data)
        except OSError:
            pass
        for one in (source, sink):
            try:
                one.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass
        source.close()


class Net:
    def __init__(self, gateways=1, extra=(), budget=None, two_sites=False):
        need(os.environ.get("LANTERN_BIN"), "set LANTERN_BIN")
        self.bin = os.path.abspath(os.path.join(os.environ["LANTERN_BIN"], "lantern"))
        self.base = base = int(os.environ.get("LANTERN_PORT", 15000))
        self.dir = tempfile.mkdtemp(prefix="lantern-clients-")
        self.procs, self.commands, self.count, self.proxies = {}, {}, 0, []
        self.network = f"{self.dir}/ln/network"
        with open(f"{self.dir}/passphrase", "w") as file:
            file.write("a passphrase\n")
        self.env = dict(os.environ, LANTERN_NETWORK=self.network, LANTERN_PASSPHRASE_FILE=f"{self.dir}/passphrase")
        self.gateways = [f"http://127.0.0.1:{base + 10 + i}" for i in range(gateways)]
        self.indexer = f"http://127.0.0.1:{base + 15}"
        self.options, self.two_sites, self.far = (extra, budget), two_sites, []

    def up(self):
        base, (extra, budget) = self.base, self.options
        self.ok("localnet", "--prepare", "--dir", "ln", "--gateways", len(self.gateways), "--port", base + 10, *extra)

        def edit(path, **values):
            text = open(path).read()
            for name, value in values.items():
                text = re.sub(rf"(?m)^{name} = .*$", f"{name} = {json.dumps(value)}", text)
            open(path, "w").write(text)

        with open(f"{self.network}/peers.toml", "w") as file:
            file.write(
                f"validators = {json.dumps([f'127.0.0.1:{base + i}' for i in range(4)])}\n"
                f"gateways = {json.dumps(self.gateways)}\nindexers = {json.dumps([self.indexer])}\n"
            )
        for i in range(4):
            path = f"{self.dir}/ln/validators/{i}/validator.toml"
            edit(path, listen=f"127.0.0.1:{base + i}", admin=f"127.0.0.1:{base + 5 + i}", **({"disk_budget_mib": budget} if budget else {}))
            self.commands[f"v{i}"] = ["validator", "--config", path]
        for i in range(len(self.gateways)):
            path = f"{self.dir}/ln/gateways/{i}/gateway.toml"
            edit(path, listen=f"127.0.0.1:{base + 10 + i}")
            if self.two_sites:
                # Each gateway reaches half of the validators through proxies, which can hold its requests up.
                site = shutil.copytree(self.network, f"{self.dir}/site{i}")
                far = {v: Proxy(base + 16 + v, base + v) for v in range(4) if v // 2 != i}
                self.far += far.values()
                edit(f"{site}/peers.toml", validators=[f"127.0.0.1:{base + v + 16 * (v in far)}" for v in range(4)])
                edit(path, network=site)
            self.commands[f"g{i}"] = ["gateway", "--config", path]
        self.commands["ix"] = ["indexer", "--data", f"{self.dir}/history", "--listen", f"127.0.0.1:{base + 15}"]
        for name in self.commands:
            self.start(name)
        for url in self.gateways:
            self.await_ready(url)
        return self

    def await_ready(self, url):
        for _ in range(300):
            try:
                return urllib.request.urlopen(f"{url}/ready", timeout=1).close()
            except OSError:
                time.sleep(0.1)
        raise CannotRun(f"{url} is not ready")

    def start(self, name):
        log = open(f"{self.dir}/{name}.log", "a")
        self.procs[name] = subprocess.Popen(
            [self.bin, *self.commands[name]], env=self.env, stdin=subprocess.DEVNULL, stdout=log, stderr=log
        )

    def kill(self, name):
        self.procs[name].kill()
        self.procs[name].wait()

    def close(self):
        for name in self.procs:
            self.kill(name)
        for proxy in self.proxies + self.far:
            proxy.server.close()
        shutil.rmtree(self.dir, ignore_errors=True)

    def proxy(self, gateway=0):
        self.proxies.append(Proxy(self.base + 20 + len(self.proxies), self.base + 10 + gateway))
        return self.proxies[-1]

    def run(self, *args, stdin=None, as_json=True, env=None):
        command = [self.bin, *(["--json"] if as_json else []), *map(str, args)]
        return Result(
            subprocess.run(
                command, env={**self.env, **(env or {})}, cwd=self.dir, input=stdin or "", capture_output=True, text=True, timeout=180
            )
        )

    def ok(self, *args, **options):
        result = self.run(*args, **options)
        need(result.rc == 0, f"lantern {' '.join(map(str, args))}: {result}")
        return result

    def wallet(self, funds=None):
        """A new test wallet. Returns its folder, address and phrase."""
        self.count += 1
        folder = f"{self.dir}/w{self.count}"
        made = self.ok("wallet", "create", "--test", "--wallet", folder).last
        if funds:
            self.fund(made["address"], funds)
        return folder, made["address"], made["phrase"]

    def fund(self, address, amount):
        self.ok("pay", address, amount, "--wallet", "ln/wallets/faucet")

    def restore(self, phrase):
        self.count += 1
        folder = f"{self.dir}/w{self.count}"
        self.ok("wallet", "restore", "--test", "--wallet", folder, stdin=phrase)
        return folder

    def balance(self, address):
        """In the smallest unit, by a quorum read."""
        return int(self.ok("balance", address).last["balance"])

    def write(self, name, text):
        with open(f"{self.dir}/{name}", "w", newline="") as file:
            file.write(text)
        return f"{self.dir}/{name}"

    def node(self, source):
        """Runs a module beside the built TypeScript SDK of LANTERN_SRC, and returns the JSON of its last line."""
        need(os.environ.get("LANTERN_SRC"), "set LANTERN_SRC")
        dist = os.path.abspath(os.path.join(os.environ["LANTERN_SRC"], "sdk/typescript/dist"))
        need(os.path.exists(f"{dist}/index.js"), "build the TypeScript SDK first")
        self.count += 1
        head = (
            f"import * as sdk from '{dist}/index.js'; import {{ fileStore }} from '{dist}/node.js';\n"
            f"import {{ readFileSync }} from 'node:fs';\n"
            f"const network = new sdk.Network(JSON.parse(readFileSync('{self.network}/genesis.json', 'utf8')));\n"
            f"const open = (phrase, store, gateway = '{self.gateways[0]}', timeoutMs = 15000) => new sdk.Wallet("
            f"new sdk.Client(network, [gateway], {{ indexers: ['{self.indexer}'], timeoutMs }}), sdk.Key.fromPhrase(phrase), fileStore(store));\n"
            "const say = (it) => console.log(JSON.stringify(it, (_, v) => typeof v === 'bigint' ? `${v}` : v));\n"
            "const tried = (work) => work.then((it) => it.state ?? 'ok', (error) => error.code ?? `${error}`);\n"
        )
        done = subprocess.run(
            ["node", self.write(f"m{self.count}.mjs", head + source)], cwd=self.dir, capture_output=True, text=True, timeout=180
        )
        need(done.returncode == 0, f"node: {done.stderr[-1500:]}")
        return json.loads(done.stdout.splitlines()[-1])


def main(test, **options):
    """`test(net)` says whether the bug shows. Exits with 1 if it does, 0 if not, and 2 if it could not run."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    net, code = None, 2
    try:
        net = Net(**options)
        code = 1 if test(net.up()) else 0
        print("THE BUG SHOWS" if code else "the bug does not show")
    except CannotRun as why:
        print("could not run:", why)
    except Exception:
        traceback.print_exc()
    finally:
        if net:
            net.close()
    sys.exit(code)
