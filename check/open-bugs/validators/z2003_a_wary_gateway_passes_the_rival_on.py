"""Z2003: a restarted gateway passes the rival of a locked transfer to its sibling, unchecked, and the votes split.

A partition leaves each of two siblings with two validators. Sixteen transfers are locked on the first's side. It restarts, and other
devices send it rivals. The links then heal within 4 s: the siblings' and the second's first. With `control`, it does not restart.
With `alone`, it has no sibling. With `together`, all links heal at once.
"""

import sys
import time

from cluster import main, say
from extra import CONTROL, ask, drop, gateways, heal, nft, spawn, together


def story(net):
    net.found(4, 20)
    g, other = gateways(net, 2, siblings="alone" not in sys.argv)
    other.start()
    net.start()
    shop, payers = net.accounts[0], net.accounts[4:]
    time.sleep(2)
    late = [f"ip daddr 127.0.{i}.{j}" for i in (1, 2, g.index + 1) for j in (3, 4)]
    late += [f"ip daddr 127.0.{i}.{j}" for i in (3, 4) for j in (1, 2)]
    late += [rule.replace("daddr", "saddr") for rule in late]
    drop(*late, "th dport {11700, 11701}", *[f"ip daddr 127.0.{other.index + 1}.{j}" for j in (1, 2)])
    assert 200 not in together(lambda a: ask(g, "/v1/transfers", net.sign(a, 0, shop, 1), 2)[0], payers)
    time.sleep(6)
    if not CONTROL:
        g.kill()
        g.start()
    time.sleep(1)

    def mend():
        time.sleep(2)
        if "together" not in sys.argv:
            nft("flush chain inet t c\n" + "".join(f"add rule inet t c {rule} drop\n" for rule in late))
            time.sleep(4)
        heal()

    def rival(a):
        while ask(g, "/v1/transfers", net.sign(a, 0, shop, 2), 10)[0] not in (200, 409) and time.time() < end:
            time.sleep(0.1)

    end, mending = time.time() + 10, spawn(mend)
    together(rival, payers)
    mending.join()
    time.sleep(8)
    assert net.pay(net.accounts[2], shop)
    views = [ask(g, f"/v1/accounts/{a.address}")[1] for a in payers]
    frozen = sum(view["next"] == 0 and bool(view.get("proof")) for view in views)
    say(sum(view["next"] for view in views), "of 16 settled, and", frozen, "are frozen")
    return frozen > 0


main(story)
