"""On top of core1's rig: what these scripts share."""

import glob
import http.client
import http.server
import json
import os
import time

from cluster import call, say, wait
from extra import spawn

BASE = os.path.join(os.environ.get("LANTERN_BASE_BIN", ""), "lantern")
SMALL = ["--checkpoint-bytes", "65536", "--checkpoint-turn-ms", "3000"]


def segments(v):
    return sorted(glob.glob(v.path("store/log/*.log")))


def first_kept(v):
    return int(os.path.basename(segments(v)[0])[:-4])


def log_bytes(v):
    try:
        return sum(map(os.path.getsize, segments(v)))
    except OSError:
        return log_bytes(v)


def metric(v, name):
    for line in call(v.admin, "/metrics")[1].decode().splitlines():
        if line.startswith("lantern_validator_" + name):
            return float(line.split()[-1])


def told(v, *args):
    done = v.run(*args, check=False)
    say(v.name, *args, "->", done.returncode, (done.stdout + done.stderr).strip()[-900:])
    return done


def errors(v, n=6):
    return "\n".join([line[:260] for line in v.log().splitlines() if "ERROR" in line or "rror:" in line or "panic" in line][-n:])


def history(net, *vaults, seconds=40, port=11500):
    indexer = net.add(
        f"indexer{port}",
        port,
        ["indexer", "--network", "network", "--listen", f"127.0.0.1:{port}", *[w for v in vaults for w in ("--vault", v)]],
    )
    indexer.start()

    def status():
        return json.loads(body) if (body := call(port, "/v1/status")[1]).startswith(b"{") else {}

    wait(lambda: status().get("transfers", 0) >= net.paid() and not status().get("missing"), seconds)
    s = status()
    indexer.kill()
    say("paid", net.paid(), "; a new indexer:", {k: s.get(k) for k in ("transfers", "settled", "missing")})
    return s


class Load:
    def __init__(self, net, senders=8, pause=0):
        self.on, self.times, self.pause = True, [time.time()], pause

        def loop(i):
            while self.on:
                if net.pay(net.accounts[i], net.accounts[i - 1], seconds=3):
                    self.times.append(time.time())
                time.sleep(self.pause)

        self.threads = [spawn(loop, i) for i in range(senders)]

    def stop(self):
        self.on = False
        self.times.append(time.time())
        [t.join() for t in self.threads]
        t = sorted(self.times)
        return max(b - a for a, b in zip(t, t[1:]))


def bucket(port, rate):
    """A mock of S3 on loopback. It takes every object, at rate() bytes a second for each caller."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_PUT(self):
            n = len(self.rfile.read(int(self.headers["Content-Length"])))
            time.sleep(n / rate())
            self.send_response(200)
            self.send_header("ETag", '"x"')
            self.send_header("Content-Length", "0")
            self.end_headers()

        def log_message(self, *_):
            pass

    spawn(http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler).serve_forever)
