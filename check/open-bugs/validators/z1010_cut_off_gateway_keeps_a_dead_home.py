"""Three sibling gateways. One is cut off from the validators. Another's clock is 5 s fast, so it confirms nothing. The third is well.

With `control`, the second is killed instead."""

import time

from cluster import call, main, say
from extra import CLOCK, CONTROL, drop, gateways, knob, together, with_faults


def story(net):
    net.found(accounts=24)
    g, fast, well = gateways(net, 3)
    with_faults(fast)
    fast.start()
    well.start()
    net.start()
    time.sleep(2)
    fast.kill() if CONTROL else knob(fast, CLOCK, 5)
    drop(f"ip daddr 127.0.{g.index + 1}.0/24")
    time.sleep(8)
    paid = together(lambda a: bool(net.pay(a, net.accounts[0], seconds=60)), net.accounts[4:])
    say(f"{sum(paid)} of 20 senders had a receipt in 60 s; /ready:", [call(x.port, "/ready")[0] for x in (g, fast, well)], net.phases())
    return not all(paid)


main(story)
