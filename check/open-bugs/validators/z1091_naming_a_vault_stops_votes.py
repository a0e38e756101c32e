"""Validators whose logs have long been pruned to their budget get a vault, one at a time. It never fails, and is three times as fast as the log grows.
With `control`, they had the vault from the first, and are only restarted."""

import signal
import time

from cluster import main, say
from extra import CONTROL
from stores import SMALL, Load, bucket, errors, first_kept, log_bytes


def story(net):
    rate = [1e9]
    bucket(11700, lambda: rate[0])

    def name(v):
        v.configure(vault="http://127.0.0.1:11700/b")
        v.env = {"LANTERN_VAULT_KEY_ID": "test", "LANTERN_VAULT_SECRET": "test"}

    net.found(genesis=SMALL, settings={"disk_budget_mib": 2}, prepare=lambda v: CONTROL and v.index < 2 and name(v)).start()
    a, b = net.validators[:2]
    load = Load(net, 2, 0.1)
    size = log_bytes(a)
    time.sleep(8)
    growth = (log_bytes(a) - size) / 8
    load.stop()
    net.pay_until(lambda: first_kept(a) > 0 and first_kept(b) > 0, 300)
    rate[0] = 3 * growth
    say(f"the log grows by {growth:.0f} bytes/s, and holds {log_bytes(a)}; the vault takes {rate[0]:.0f} bytes/s")
    for v in (a, b):
        v.kill(signal.SIGTERM)
        name(v)
        v.start()
        if not net.all_vote(60):
            raise RuntimeError(net.phases())
    load = Load(net, 2, 0.1)
    for _ in range(12):
        time.sleep(5)
        say(net.paid(), net.phases())
    gap = load.stop()
    say(f"the longest time with no payment: {gap:.1f} s\n" + errors(a))
    return gap > 10


main(story)
