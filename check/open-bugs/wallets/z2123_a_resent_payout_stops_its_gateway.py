"""Z2123. One wallet sends 4,000 rows whose slots have settled, and its gateway then serves nobody, for long after that wallet has exited.
Another gateway of the same validators answers at once throughout. The network is given one core.

A payout times out, a restored wallet makes another, and the old folder runs `lantern finish`.
CONTROL=1 leaves out the second payout, so `finish` pays all 4,000 rows.
LISTED=1 has the validators list both gateways.
"""

import os
import re
import socket
import time
from pathlib import Path

from lib import main, need
from more import broken

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:1])
# Strangers come through proxies, and so from another address.
connect = socket.create_connection
socket.create_connection = lambda to, timeout=None, _=None: connect(to, timeout, ("127.0.0.2", 0))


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
    (old, _, phrase), ann, bob = net.wallet(1000), net.wallet(1)[1], net.wallet(1)[1]
    strangers, urls = [net.wallet(100)[0] for _ in (0, 1)], [net.proxy(at).url for at in (0, 1)]
    net.ok("stake", "--depth", 4096, "--yes", "--wallet", old)
    net.write("ann.csv", f"{ann},0.01\n" * 4000)
    net.write("bob.csv", f"{bob},0.02\n" * 4000)
    need(net.run("payout", "ann.csv", "--id", "ann", "--wallet", old, *broken(net)[1]).rc == 75, "it should time out")
    if not os.environ.get("CONTROL"):
        net.ok("payout", "bob.csv", "--id", "bob", "--wallet", net.restore(phrase))

    net.commands["finish"] = ["finish", "--wallet", old, "--gateway", net.gateways[0]]
    net.start("finish")
    began, waits = time.time(), [0, 0]
    while net.procs["finish"].poll() is None:
        for at in (1, 0):
            asked = time.time()
            result = net.run("pay", ann, 1, "--wallet", strangers[at], "--gateway", urls[at], "--timeout", 150)
            waits[at] = max(waits[at], time.time() - asked)
            print(f"at {asked - began:.0f} s, a stranger pays through gateway {at}: exit {result.rc} after {time.time() - asked:.1f} s")
        time.sleep(1)
    need(waits[1] < 5, "the validators should stay prompt for the other gateway")
    return waits[0] > 15


main(test, gateways=2)
