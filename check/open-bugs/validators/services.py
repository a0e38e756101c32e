"""A network of real Lantern Pay processes, with gateways, indexers and a merchant service.

It builds on check/open-bugs/validators/cluster.py in $LANTERN_SRC, and runs in namespaces of its own.
Set KEEP=<folder> to keep the logs. Set CONTROL=1 where a script says so.
"""

import base64
import contextlib
import hashlib
import hmac
import http.client
import http.server
import json
import os
import shutil
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback

import cluster
import wire
from cluster import BIN, Account, Network, Postgres, call, say, wait
from extra import gateways, nft, spawn, unbech

SECRET = "whsec_" + base64.b64encode(b"s" * 32).decode()


class CannotRun(Exception):
    pass


def need(value, what):
    if not value:
        raise CannotRun(what)
    return value


def dropping(*matches, count=[0]):
    """Drops the packets that match, until the result is called."""
    count[0] += 1
    name = f"cut{count[0]}_{threading.get_ident()}"
    nft(
        f"add table ip {name}\nadd chain ip {name} c {{ type filter hook input priority 0; }}\n"
        + "".join(f"add rule ip {name} c {m} drop\n" for m in matches)
    )
    return lambda: nft(f"delete table ip {name}\n")


def ports(*numbers):
    return [f"{p} {side} {n}" for n in numbers for p in ("tcp", "udp") for side in ("dport", "sport")]


def links_of(node):
    """Every link between this node and a validator."""
    own = [f"ip {side} 127.0.{node.index + 1}.0/24" for side in ("daddr", "saddr")]
    return own + (ports(node.port) if node.args == ["validator"] else [])


def as_json(node, *args):
    return json.loads(node.run("--json", *args).stdout.splitlines()[-1])


class Known:
    """An address whose key is elsewhere."""

    def __init__(self, address):
        self.address, self.raw = address, unbech(address)


def with_knobs(node):
    """From its next start, `turn` can step this node's clock, and stall its disk. It uses check/shim/shim.c."""
    shim = os.path.join(node.net.dir, "shim.so")
    if not os.path.exists(shim):
        subprocess.run(["cc", "-shared", "-fPIC", "-O2", "-o", shim, os.environ["LANTERN_SRC"] + "/check/shim/shim.c", "-ldl"], check=True)
    node.write("knobs", "\0" * 16)
    node.env.update(LD_PRELOAD=shim, CHECK_KNOBS=node.path("knobs"))


def turn(node, clock=0, is_stalled=False):
    with open(node.path("knobs"), "r+b") as file:
        file.write(struct.pack("<qq", clock, 3 * is_stalled))


def fail_over(server):
    """A standby that has every commit is promoted, at the same address."""
    server.kill()
    subprocess.run(["touch", server.dir + "/standby.signal"], check=True, **server.user)
    server.start()
    need(server.sql("SELECT pg_promote()") == "t", "no promotion")


def account_of(phrase):
    """Account 0 of a recovery phrase, by docs/protocol.md."""
    node = hmac.digest(b"ed25519 seed", hashlib.pbkdf2_hmac("sha512", phrase.encode(), b"mnemonic", 2048), "sha512")
    for index in (44, 7368, 0):
        node = hmac.digest(node[32:], b"\0" + node[:32] + struct.pack(">I", index | 1 << 31), "sha512")
    made = Account()
    made.key = cluster.nacl.signing.SigningKey(node[:32])
    made.raw = bytes(made.key.verify_key)
    made.address = cluster.bech(made.raw)
    return made


def lock(net, sender, sequence, amount, validators):
    """Another device's transfer reaches only these validators."""
    _, asked = wire.batch(net.id, sender, wire.body_of(sender, sequence, net.accounts[7], amount))
    need(all(wire.vote(v.port, asked)[0] == "vote" for v in validators), "a validator did not vote")


def town(net, n=4, gates=2, indexers=1, accounts=16, genesis=(), settings=None, anchor=False, vault=False, knobs=False):
    """Founds and starts validators, listed sibling gateways, and indexers that are each other's peers."""
    net.anchor = Postgres(net, "anchor", 15430) if anchor else None
    net.vault = os.path.join(net.dir, "vault")
    os.mkdir(net.vault)

    def prepare(v):
        if anchor:
            v.configure(anchor=net.anchor.url)
        if vault and v.index < 2 + (n > 4):
            v.configure(vault=net.vault)

    net.found(n=n, accounts=accounts, genesis=genesis, settings=settings, prepare=prepare)
    net.gateways = gateways(net, gates)

    def url(port):
        return f"http://127.0.0.1:{port}"

    net.indexers = []
    for i in range(indexers):
        peers = [word for j in range(indexers) if j != i for word in ("--peer", url(11250 + j))]
        args = ["indexer", "--network", "network", "--listen", f"127.0.0.1:{11250 + i}", *peers, *(["--vault", net.vault] if vault else [])]
        net.indexers.append(net.add(f"indexer{i}", 11250 + i, args))

    def introduce(node):
        head = open(node.path("network/peers.toml")).read().split("gateways")[0]
        lists = [json.dumps([url(it.port) for it in group]) for group in (net.gateways, net.indexers[:2])]
        node.write("network/peers.toml", f"{head}gateways = {lists[0]}\nindexers = {lists[1]}\n")
        node.env.update(LANTERN_NETWORK=node.path("network"), RUNTIME_DIRECTORY=node.dir)

    net.introduce = introduce
    for node in [net.home, *net.validators]:
        introduce(node)
    for node in net.validators + net.gateways + net.indexers:
        knobs and with_knobs(node)
    for node in net.gateways + net.indexers:
        node.start()
    return net.start()


def wallet(net, name, funds=0, node=None):
    made = Known(as_json(node or net.home, "wallet", "create", "--test", "--wallet", name)["address"])
    need(not funds or net.pay(net.accounts[2], made, funds), "a wallet was not funded")
    return made


def typescript_pays(net, **terms):
    def urls(group):
        return [f"http://127.0.0.1:{it.port}" for it in group]

    terms = json.dumps({"gateways": urls(net.gateways), "indexers": urls(net.indexers), **terms})
    ended = subprocess.run(
        ["node", os.path.dirname(os.path.abspath(__file__)) + "/pay.mjs", terms], cwd=net.home.dir, capture_output=True, text=True
    )
    need(ended.returncode == 0, ended.stderr)
    return json.loads(ended.stdout)


def request(port, path, body=None, headers=None, timeout=20):
    """Returns the status, or 0, and the JSON or the text."""
    try:
        c = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
        c.request(
            "GET" if body is None else "POST",
            path,
            None if body is None else json.dumps(body),
            {"Content-Type": "application/json", **(headers or {})},
        )
        r = c.getresponse()
        text = r.read()
        c.close()
    except (OSError, http.client.HTTPException) as error:
        return 0, {"code": type(error).__name__}
    try:
        return r.status, json.loads(text)
    except ValueError:
        return r.status, text.decode(errors="replace")


def serve(port, answer):
    """Serves POSTs. `answer(body, is_signed)` gives a status and some JSON."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            raw = self.rfile.read(int(self.headers["Content-Length"]))
            signed = f"{self.headers['webhook-id']}.{self.headers['webhook-timestamp']}.".encode() + raw
            mark = "v1," + base64.b64encode(hmac.digest(b"s" * 32, signed, "sha256")).decode()
            status, body = answer(json.loads(raw), mark in (self.headers["webhook-signature"] or "").split())
            text = json.dumps(body).encode()
            try:
                self.send_response(status)
                self.send_header("Content-Length", str(len(text)))
                self.end_headers()
                self.wfile.write(text)
            except OSError:
                pass

        def log_message(self, *_):
            pass

    http.server.ThreadingHTTPServer.request_queue_size = 256
    spawn(http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler).serve_forever)


def relay(port, target, before=lambda data: None):
    """A plain TCP proxy. `before` sees what a client sends, and may hold it up, or raise OSError to drop it."""
    listener = socket.create_server(("127.0.0.1", port))

    def pump(source, sink, look):
        try:
            while data := source.recv(65536):
                look(data), sink.sendall(data)
        except OSError:
            pass
        for end in (source, sink):
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def accept():
        while True:
            client, _ = listener.accept()
            try:
                server = socket.create_connection(("127.0.0.1", target))
            except OSError:
                client.close()
                continue
            for end in (client, server):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            spawn(pump, client, server, before), spawn(pump, server, client, lambda _: None)

    spawn(accept)
    return f"http://127.0.0.1:{port}"


class Shop:
    """A merchant service of one or more instances. `books` and `log` are Postgres servers, or None."""

    def __init__(self, net, name="shop", port=11260, count=1, books=None, log=None, top="", tables="", screen=None, webhook=None, funds=0):
        self.nodes = [net.add(f"{name}{i}", port + i, ["merchant"]) for i in range(count)]
        first = self.nodes[0]
        for node in self.nodes:
            net.introduce(node)
        self.hot = wallet(net, "hot", funds, first)
        more = (["--database", books.url] if books else []) + (["--send-log-table", log.url] if log else [])
        self.keys = {
            "owner": as_json(first, "merchant", "init", "--name", name, "--wallet", "hot", "--listen", f"127.0.0.1:{port}", *more)[
                "api_key"
            ]
        }
        self.keys["finance"] = as_json(first, "merchant", "key", "finance", "--scopes", "read,approve")["api_key"]
        for table, at in (("screen", screen), ("webhook", webhook)):
            tables += f'\n[{table}]\nurl = "http://127.0.0.1:{at}/"\nsecret = "{SECRET}"\n' if at else ""
        text = top + "\n" + open(first.path("merchant.toml")).read() + "\n" + tables
        for node in self.nodes:
            node.write("merchant.toml", text.replace(f'listen = "127.0.0.1:{port}"', f'listen = "127.0.0.1:{node.port}"'))
            if node is not first:
                shutil.copytree(first.path("hot"), node.path("hot"))

    def start(self):
        for node in self.nodes:
            node.start()
        need(wait(lambda: all(call(node.port, "/health")[0] == 200 for node in self.nodes), 60), "the shop did not start")
        return self

    def api(self, path, body=None, key=None, who="owner", at=0, timeout=20):
        headers = {"Authorization": "Bearer " + self.keys[who], **({"Idempotency-Key": key} if key else {})}
        return request(self.nodes[at].port, "/v1/" + path, body, headers, timeout)

    def must(self, path, body=None, **more):
        for _ in range(200):
            status, answer = self.api(path, body, **more)
            if status // 100 == 2:
                return answer
            if status not in (0, 503):
                break
            time.sleep(0.3)
        raise CannotRun(f"{path}: {status} {answer}")


def new_key(net, v, wiped=False, patience=120):
    """Replaces a validator's key, by docs/rosters.md. Says whether the roster opened."""

    def insist(node, *args):
        return wait(lambda: node.run(*args, check=False).returncode == 0 or time.sleep(0.5), patience)

    net.rosters = getattr(net, "rosters", 0) + 1
    for node in (v, net.home):
        insist(node, "roster", "fetch")
        for name in ("seat.json", "roster.json"):
            if os.path.exists(node.path(name)):
                os.remove(node.path(name))
    v.run("roster", "describe", "--new-key", "new.key")
    net.home.run("roster", "draft", v.path("seat.json"))

    def is_open():
        for other in net.validators:
            other.run("roster", "approve", net.home.path("roster.json"), check=False)
        return wait(
            lambda: any(
                len(request(g.port, f"/v1/rosters?after={net.rosters - 1}", timeout=2)[1].get("rosters", [])) for g in net.gateways
            ),
            7,
        )

    if not wait(is_open, patience):
        return False
    insist(v, "roster", "fetch")
    v.kill()
    os.rename(v.path("new.key"), v.path("validator.key"))
    if wiped:
        shutil.rmtree(v.path("store"))
    v.start()
    return True


def main(story, size="1g"):
    """Runs `story(network)`, which returns True while the bug shows. Exits with 1 then, 0 if not, and 2 if it could not run."""
    if not os.access(BIN, os.X_OK):
        print("set LANTERN_BIN to the folder that holds `lantern`")
        sys.exit(2)
    if "LANTERN_TEST_FOLDER" not in os.environ:
        folder = tempfile.mkdtemp()
        try:
            apart = ["unshare", "--net", "--mount", "--pid", "--mount-proc", "--kill-child", "sh", "-c", '"$@"; exit', "sh"]
            code = subprocess.call([*apart, sys.executable, "-B", *sys.argv], env={**os.environ, "LANTERN_TEST_FOLDER": folder})
        finally:
            os.rmdir(folder)
        sys.exit({10: 0, 11: 1}.get(code, 2))
    net, code = Network(os.environ["LANTERN_TEST_FOLDER"]), 2
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size},mode=755", "tmpfs", net.dir], check=True)
        code = 11 if story(net) else 10
        say("THE BUG SHOWS" if code == 11 else "the bug does not show")
    except CannotRun as error:
        say("could not run:", error)
    except BaseException:
        traceback.print_exc()
    finally:
        net.stop()
    os._exit(code)
