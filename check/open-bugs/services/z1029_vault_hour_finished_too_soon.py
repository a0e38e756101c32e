"""A mock bucket, which pages its lists and fails a fifth of all requests. Three hours later (faketime), the bucket is being copied
back from its backup while an empty indexer reads it. Objects that arrive after its first look are never read. CONTROL=1 has them all there."""

import glob
import http.server
import os
import random
import re
import threading
import time
import urllib.parse

from lib import Net, lantern, log, main, path, session, until

objects, hidden = {}, set()


class Bucket(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def say(self, status, body=b""):
        if random.random() < 0.1:
            status, body = 503, b"<Error><Code>SlowDown</Code></Error>"
        whole = (
            b'HTTP/1.1 %d X\r\nETag: "0"\r\nLast-Modified: Sat, 09 Jan 2027 00:00:00 GMT\r\nContent-Length: %d\r\n\r\n'
            % (status, len(body))
            + body
        )
        self.close_connection = random.random() < 0.1
        self.wfile.write(whole[: len(whole) // 2] if self.close_connection else whole)

    def do_PUT(self):
        objects[urllib.parse.unquote(self.path)[len("/receipts/") :]] = self.rfile.read(int(self.headers["Content-Length"]))
        self.say(200)

    def do_GET(self):
        route, _, query = self.path.partition("?")
        query = dict(urllib.parse.parse_qsl(query))
        if "list-type" not in query:
            return self.say(200, objects[urllib.parse.unquote(route)[len("/receipts/") :]])
        prefix = query["prefix"]
        names = sorted({prefix + "".join(it[len(prefix) :].partition("/")[:2]) for it in set(objects) - hidden if it.startswith(prefix)})
        names = [it for it in names if it > query.get("continuation-token", "")]
        rows = [
            f"<CommonPrefixes><Prefix>{it}</Prefix></CommonPrefixes>"
            if it.endswith("/")
            else f"<Contents><Key>{it}</Key><Size>{len(objects[it])}</Size><LastModified>2027-01-09T00:00:00Z</LastModified></Contents>"
            for it in names[:20]
        ]
        self.say(
            200,
            f"<ListBucketResult>{''.join(rows)}{f'<NextContinuationToken>{names[19]}</NextContinuationToken>' if names[20:] else ''}</ListBucketResult>".encode(),
        )

    def log_message(self, *_):
        pass


def test():
    os.environ.update(LANTERN_VAULT_KEY_ID="dummy", LANTERN_VAULT_SECRET="dummy")
    vault = "http://127.0.0.1:16700/receipts/a%20b"
    numbers = iter(range(4))
    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", 16700), Bucket).serve_forever, daemon=True).start()
    net = Net(
        options=["--checkpoint-bytes", 131072],
        validator_settings=lambda text: text.replace("17408", "4") + (f'vault = "{vault}"\n' if next(numbers) == 0 else ""),
    )
    open(path("rows.csv"), "w").write("address,amount\n" + f"{net.bank.address},0.01\n" * 1500)
    admin = re.search(r'admin = "(.*)"', open(path("net/validators/0/validator.toml")).read())[1]
    while glob.glob(path("net/validators/*/store/log/" + "0" * 20 + ".log")):
        lantern(
            "payout",
            "rows.csv",
            "--id",
            os.urandom(4).hex(),
            "--wallet",
            "net/wallets/faucet",
            "--stake-up-to",
            "0.15",
            "--yes",
            "--not-paid-before",
            "--timeout",
            90,
        )
        until(lambda: "vault_backlog_bytes 0" in session().get(f"http://{admin}/metrics").text)
    if not os.environ.get("CONTROL"):
        hidden.update(sorted(objects)[::2])
    indexer = net.new_indexer("ix", 16404, "--vault", vault)
    indexer.argv = ["faketime", "--exclude-monotonic", "-m", "-f", "+3h"] + indexer.argv
    indexer.start()

    def status():
        return session().get("http://127.0.0.1:16404/v1/status").json()

    def fills(seconds):
        try:
            return until(lambda: status()["complete"] and not status()["incomplete"], seconds)
        except TimeoutError:
            log("it lacks", status()["missing"])
            assert status()["missing"]
            return False

    fills(25)
    hidden.clear()
    log("the bucket is whole, with", len(objects), "objects")
    if fills(45):
        return False
    indexer.kill()
    time.sleep(1)
    indexer.start()
    assert fills(45), "a restart should fill it"
    log("a restart filled it")
    return True


main(test)
