"""A gateway restarts while it is cut off from the validators. A subscriber with no cursor gets status 200. It is then paid, through that very gateway.

With `control`, the gateway is cut off but not restarted."""

import threading
import time

from cluster import call, main, say, wait
from extra import CONTROL, drop, events, gateways, heal, spawn


def story(net):
    net.found()
    g, sibling = gateways(net, 2)
    sibling.start()
    net.start()
    payer, shop, opened, got = net.accounts[2], net.accounts[3], threading.Event(), []
    time.sleep(2)
    drop(f"ip daddr 127.0.{g.index + 1}.0/24")
    if not CONTROL:
        g.kill()
        g.start()
    assert wait(lambda: call(g.port, "/health")[0] == 200, 10)
    spawn(lambda: [got.append(e) for e in events(g, shop.address, timeout=60, opened=opened.set)])
    assert opened.wait(5)
    say("the subscription has status 200")
    time.sleep(1)
    for amount in (501, 502, 503):
        assert net.pay(payer, shop, amount)
    say("three payments are confirmed")
    heal()
    assert wait(lambda: call(g.port, "/ready")[0] == 200, 30)
    time.sleep(2)
    assert net.pay(payer, shop, 504)

    def shown():
        return sorted({i["transfer"]["amount"] for e in got for b in e["bundles"] for i in b["inclusions"]})

    wait(lambda: len(shown()) == 4, 30)
    gap = any(e["gap"] for e in got)
    say("the feed showed", shown(), "gap:", gap)
    return len(shown()) < 4 and not gap


main(story)
