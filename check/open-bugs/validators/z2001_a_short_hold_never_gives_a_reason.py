"""Z2001: with `refused_hold_ms` below a round's time, an unfunded transfer is held for `max_hold_ms`, and then called `pending`.

Validators are 200 ms away, and the hold is 150 ms. With `control`, it is 600 ms.
"""

import time

from cluster import main, say
from extra import CONTROL, ask
from far import far


def story(net):
    net.found()
    net.gateway.configure(**{"tuning.refused_hold_ms": 600 if CONTROL else 150})
    far(net.gateway, net.validators, 0.2)
    net.start()
    began = time.time()
    status, body = ask(net.gateway, "/v1/transfers", net.sign(net.accounts[2], 0, net.accounts[3], 10**12), 45)
    took = time.time() - began
    say(status, body["code"], f"after {took:.1f} s")
    return took > 10


main(story)
