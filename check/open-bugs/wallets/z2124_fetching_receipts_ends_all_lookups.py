"""Z2124. One client fetches the receipts of a 4,000-row payout, 32 at a time. After some seconds the gateway finds no receipt at all, for
that client or any other, and its payment feed stops, for as long as the client goes on. The network is given two cores.

CONTROL=1 pays the same rows with no stake, so that the batches are small. AT_ONCE sets how many requests are under way.
LISTED=1 has the validators list both gateways.
"""

import collections
import http.client
import os
import re
import subprocess
import threading
import time
from pathlib import Path

from lib import main, need

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])


def list_gateways(net):
    keys = []
    for at in (0, 1):
        config = Path(f"{net.dir}/ln/gateways/{at}/gateway.toml")
        keys.append(re.search(r"lp1\w+", net.ok("gateway", "key", "--test", config.with_suffix(".key")).out)[0])
        if not re.search(r"(?m)^key = ", config.read_text()):
            config.write_text('key = "gateway.key"\n' + config.read_text())
    for config in Path(net.dir).glob("ln/validators/*/validator.toml"):
        config.write_text(f"gateways = {keys}\n" + re.sub(r"(?m)^gateways = .*$", "", config.read_text()))
    for name in list(net.procs):
        net.kill(name)
        net.start(name)
    for url in net.gateways:
        net.await_ready(url)


def test(net):
    if os.environ.get("LISTED"):
        list_gateways(net)
    (folder, payer, _), (stranger, its_address, _), ann = net.wallet(1000), net.wallet(100), net.wallet(1)[1]
    net.ok("pay", ann, 1, "--wallet", stranger)
    if not os.environ.get("CONTROL"):
        net.ok("stake", "--depth", 4096, "--yes", "--wallet", folder)
    net.ok("payout", net.write("ann.csv", f"{ann},0.01\n" * 4000), "--id", "ann", "--no-stake", "--wallet", folder)
    slots, statuses = iter(range(1, 4000)), collections.Counter()

    def fetch(gateway, account, sequence):
        source = ("127.0.0.2" if account == payer else "127.0.0.1", 0)
        link = http.client.HTTPConnection("127.0.0.1", net.base + 10 + gateway, timeout=30, source_address=source)
        try:
            link.request("GET", f"/v1/accounts/{account}/receipts/{sequence}", headers={"Accept": "application/octet-stream"})
            answer = link.getresponse()
            answer.read()
            return answer.status
        except (OSError, http.client.HTTPException):
            return 0
        finally:
            link.close()

    def work():
        for slot in slots:
            statuses.update([fetch(0, payer, slot)])

    def is_fed(gateway, shop):
        command = [net.bin, "watch", shop, "--count", "1", "--gateway", net.gateways[gateway]]
        try:
            return subprocess.run(command, env=net.env, capture_output=True, timeout=10).returncode == 0
        except subprocess.TimeoutExpired:
            return False

    threads = [threading.Thread(target=work, daemon=True) for _ in range(int(os.environ.get("AT_ONCE", 32)))]
    for thread in threads:
        thread.start()
    end = time.time() + 60
    while time.time() < end and statuses[503] < 40 and any(it.is_alive() for it in threads):
        time.sleep(0.5)

    found, began, shop = statuses[200], time.time(), net.wallet()[1]
    net.ok("pay", shop, 1, "--wallet", stranger, "--gateway", net.gateways[1])
    results = [(fetch(at, its_address, 0), is_fed(at, shop)) for at in (0, 1)]
    print(f"statuses: {dict(statuses)}. Receipts in the last {time.time() - began:.0f} s: {statuses[200] - found}")
    print(f"a stranger's old receipt, and whether a shop's feed shows its payment in 10 s, at each gateway: {results}")
    need(found > 0, "the first receipts should come")
    need(results[1] == (200, True), "the other gateway should serve")
    return results[0] != (200, True)


main(test, gateways=2)
