"""Validator 3 is down. Validators 0 and 1 have anchors, and `trust_disk = true`. Both their rows are emptied. With `control`, only one is."""

import signal

from cluster import Postgres, main, say, wait
from extra import CONTROL


def story(net):
    def prepare(v):
        if v.index < 2:
            v.db = Postgres(net, f"db{v.index}", 11600 + v.index)
            v.configure(anchor=v.db.url, trust_disk=True)

    net.found(prepare=prepare).start()
    V, a = net.validators, net.accounts
    V[3].kill()
    assert net.pay(a[0], a[1])
    hit = V[:1] if CONTROL else V[:2]
    for v in hit:
        v.db.sql("DELETE FROM lantern_anchors")
    assert wait(lambda: all(v.ready().startswith("doubting") for v in hit), 60)
    receipt = net.pay(a[0], a[1], seconds=70)
    say(net.phases(), "; a payment within 70 s:", bool(receipt))
    if not receipt:
        for v in hit:
            v.kill(signal.SIGTERM)
            v.run("trust")
            v.start()
        say("after `lantern trust` for both:", bool(net.pay(a[0], a[1], seconds=25)))
    return not receipt


main(story)
