"""Additions to lib.py: a server that lies, keyrings, and a split of the votes."""

import http.client
import http.server
import json
import os
import shutil
import threading
import time
import urllib.request

import lantern_pay as lp
from lib import need


class Liar:
    """An HTTP server in front of a real one. `lie(method, path, body, forward)` gives a status and a body, or None for the truth."""

    def __init__(self, net, target):
        port, target, liar = net.base + 20 + len(net.proxies), int(target.rsplit(":", 1)[1]), self
        self.url, self.lie, self.edit_feed = f"http://127.0.0.1:{port}", lambda *_: None, lambda line: line
        self.stream = None

        class Handler(http.server.BaseHTTPRequestHandler):
            def log_message(self, *_):
                pass

            def answer(self):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                kind = self.headers.get("Content-Type", "application/json")

                def forward(method=self.command, path=self.path, body=body):
                    link = http.client.HTTPConnection("127.0.0.1", target, timeout=20)
                    link.request(method, path, body or None, {"Content-Type": kind, "Accept": "application/json"})
                    reply = link.getresponse()
                    return reply.status, reply.read(), reply.getheader("Content-Type", "application/json")

                try:
                    if self.path.split("?")[0].endswith("/payments"):
                        link = http.client.HTTPConnection("127.0.0.1", target, timeout=20)
                        link.request(self.command, self.path, body or None, {"Content-Type": kind})
                        reply = link.getresponse()
                        self.send_response(reply.status)
                        self.send_header("Content-Type", reply.getheader("Content-Type"))
                        self.end_headers()
                        while line := reply.readline():
                            self.wfile.write(liar.edit_feed(line))
                        return
                    if "Upgrade" in self.headers and liar.stream:
                        return liar.stream(self)
                    if "Upgrade" in self.headers:
                        answer = 404, {}
                    else:
                        answer = liar.lie(self.command, self.path, body, forward) or forward()
                    data = answer[1] if isinstance(answer[1], bytes) else json.dumps(answer[1]).encode()
                    usual = "application/json" if answer[0] < 400 else "application/problem+json"
                    self.send_response(answer[0])
                    self.send_header("Content-Type", answer[2] if len(answer) > 2 else usual)
                    self.send_header("Content-Length", len(data))
                    self.end_headers()
                    self.wfile.write(data)
                except (OSError, ValueError, http.client.HTTPException):
                    pass

            do_GET = do_POST = answer

        server = type("Roomy", (http.server.ThreadingHTTPServer,), {"request_queue_size": 1024})
        self.http = server(("127.0.0.1", port), Handler)
        self.server = self.http.socket
        threading.Thread(target=self.http.serve_forever, daemon=True).start()
        net.proxies.append(self)


def client(net, gateways=None, indexers=None, timeout=15):
    return lp.Client(lp.Network(net.network), gateways or net.gateways, indexers=indexers or [net.indexer], timeout=timeout)


def folder(net, phrase, passphrase=None, account=0):
    """A new folder for this phrase."""
    net.count += 1
    path = f"{net.dir}/k{net.count}"
    lp.create_wallet(path, phrase, passphrase=passphrase, account=account)
    return path


def keyring(net, phrase, accounts=4, screen=None, **options):
    ring = lp.Keyring(folder(net, phrase), client(net, **options), screen=screen)
    ring.open_accounts(accounts)
    return ring


def tried(work):
    """The result, or the error."""
    try:
        return work()
    except lp.errors.LanternError as error:
        return error


def said(outcome):
    return f"{type(outcome).__name__} ({outcome.code}): {outcome}"[:230] if isinstance(outcome, Exception) else "paid"


def drain(stream, seconds, enough=lambda deposits, missing: False):
    """The deposits and the last `missing` of a keyring's stream."""
    deposits, missing, end = [], {}, time.time() + seconds
    while time.time() < end and not enough(deposits, missing):
        if page := stream.poll(0.5):
            deposits, missing = deposits + page.deposits, page.missing
    return deposits, missing


def together(*works):
    """Runs these at once, and gives their results."""
    results = [None] * len(works)

    def run(at):
        results[at] = works[at]()

    threads = [threading.Thread(target=run, args=(at,)) for at in range(len(works))]
    [it.start() for it in threads]
    [it.join() for it in threads]
    return results


def split(net, phrase, account, payee, amounts):
    """Two keyrings pay from one account at once, in two sites whose link stalls for a second. Both time out, and are closed."""
    fronts, barrier, seen = net.__dict__.setdefault("fronts", []), threading.Barrier(2), []
    while len(fronts) < 2:
        fronts.append(Liar(net, net.gateways[len(fronts)]))

    def watch(method, path, body, forward):
        """Lies about nothing. It only times the two transfers."""
        if path.startswith("/v1/transfers") and len(seen) < 2:
            seen.append(threading.current_thread())
            barrier.wait()
            for proxy in net.far:
                proxy.quiet_until = time.time() + 1

    for front in fronts:
        front.lie = watch
    rings = [keyring(net, phrase, gateways=[front.url], timeout=1.5) for front in fronts]

    def pay(at):
        return lambda: tried(lambda: rings[at].pay(account, payee, amounts[at], id=f"site {at}"))

    results = together(pay(0), pay(1))
    [ring.close() for ring in rings]
    time.sleep(3)
    return all(isinstance(it, lp.errors.Pending) for it in results) and client(net).is_frozen(lp.address_of(phrase, account))


def frozen(net, funds, amounts, account=1, before=lambda phrase: None):
    """A new phrase, whose account has these funds and is frozen by such a split."""
    shop = net.wallet(1)[1]
    for _ in range(5):
        phrase = lp.generate_phrase()
        net.fund(lp.address_of(phrase, account), funds)
        before(phrase)
        if split(net, phrase, account, shop, amounts):
            return phrase
    need(False, "the votes should be split")


def replace_key(net, seat, number):
    """Gives a seat a new key by the roster with this number, and starts its validator with that."""
    config, copy = lambda at: f"{net.dir}/ln/validators/{at}/validator.toml", f"{net.dir}/operators"
    if not os.path.exists(copy):
        shutil.copytree(net.network, copy)
    own = ["--network", copy]
    for name in ("seat.json", "roster.json", "new.key"):
        os.path.exists(f"{net.dir}/{name}") and os.remove(f"{net.dir}/{name}")
    net.ok("roster", "describe", "--config", config(seat), "--new-key", "new.key", "--endpoint", f"127.0.0.1:{net.base + seat}")
    net.ok("roster", "draft", "seat.json", *own)
    for at in range(4):
        net.ok("roster", "approve", "roster.json", "--config", config(at))
    net.ok("roster", "status", "--until", number, *own)
    net.ok("roster", "fetch", *own)
    net.kill(f"v{seat}")
    shutil.move(f"{net.dir}/new.key", f"{net.dir}/ln/validators/{seat}/validator.key")
    net.start(f"v{seat}")
    for _ in range(600):
        try:
            return urllib.request.urlopen(f"http://127.0.0.1:{net.base + 5 + seat}/ready", timeout=1).close()
        except OSError:
            time.sleep(0.1)
    need(False, "the new key should vote")
