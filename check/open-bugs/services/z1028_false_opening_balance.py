"""A wallet that joined with two indexers runs `lantern history`. The first says that its opening balance was 0. That is printed
as a fact, the honest one is never asked for it, and the history never adds up. CONTROL=1 has the first answer 404."""

import json
import os
import subprocess
import time

from liars import Proxy, honest
from lib import LANTERN, Net, lantern, log, main, path


def test():
    net = Net(indexer=True)
    time.sleep(2)

    def lie(route):
        status, body = honest(route)
        if not route.endswith("/opening"):
            return status, body
        return (
            (404, b"")
            if os.environ.get("CONTROL")
            else (200, json.dumps({**json.loads(body), "balance": "0", "manifest": [], "chunk": ""}).encode())
        )

    first, second = Proxy(16410, lie), Proxy(16411, honest)
    lantern("join", net.urls[0], "--id", net.id.hex(), "--network", "joined", "--indexer", first.url, "--indexer", second.url)
    for _ in range(2):
        done = subprocess.run(
            [LANTERN, "--json", "history", "--wallet", path("net/wallets/faucet"), "--network", path("joined")],
            capture_output=True,
            text=True,
        )
        log("exit", done.returncode, [it for it in done.stdout.splitlines() if '"direction"' not in it])
    return done.returncode != 0


main(test)
