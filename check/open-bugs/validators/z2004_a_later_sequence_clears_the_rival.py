"""Z2004: a wary gateway checks one slot for each sender. If a later sequence came first, the rival of a locked one goes unchecked.

With `control`, the later sequence is not sent.
"""

import time

from cluster import call, main, say
from extra import CONTROL, ask, drop, heal, nft, spawn, together


def story(net):
    net.found(4, 20).start()
    g, shop, payers = net.gateway, net.accounts[0], net.accounts[4:]
    late = [f"ip {k} 127.0.{a}.{b}" for i in (1, 2) for j in (3, 4) for a, b in ((i, j), (j, i)) for k in ("daddr", "saddr")]
    drop(*late, *[f"ip daddr 127.0.{g.index + 1}.{j}" for j in (3, 4)])
    assert 200 not in together(lambda a: ask(g, "/v1/transfers", net.sign(a, 0, shop, 1), 2)[0], payers)
    time.sleep(4)
    g.kill()
    nft("flush chain inet t c\n" + "".join(f"add rule inet t c {rule} drop\n" for rule in late))
    g.start()
    end = time.time() + 10
    while not call(g.port, "/ready")[0] and time.time() < end:
        time.sleep(0.005)

    def rival(place):
        a = payers[place]
        if not CONTROL:
            spawn(ask, g, "/v1/transfers", net.sign(a, 1, shop, 2))
        time.sleep(0.01 + place * 0.02)
        return ask(g, "/v1/transfers", net.sign(a, 0, shop, 2), 4)[0]

    say(together(rival, range(16)))
    heal()
    time.sleep(8)
    views = [ask(g, f"/v1/accounts/{a.address}")[1] for a in payers]
    frozen = sum(view["next"] == 0 and bool(view.get("proof")) for view in views)
    say(frozen, "of 16 are frozen")
    return frozen > 0


main(story)
