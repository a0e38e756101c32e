"""Z2104: a gateway says `insufficient_funds`, and the transfer is then paid though nobody sent it again.

The gateway's link to one validator of four loses its packets for about two seconds. The other three refuse the last tries. The money
comes through another gateway, after the answer. The link heals, and brings the old batch. With `control`, no packet is lost.
With `rival`, another validator then dies, and a second device pays at the same gateway. That forwards it, and the votes split.
"""

import sys
import time

from cluster import main, say
from extra import CONTROL, ask, drop, gateways, heal, spawn


def story(net):
    net.found(4)
    g, other = gateways(net, 2, siblings=False)
    other.start()
    net.start()
    lender, shop = net.accounts[:2]

    def lose():
        time.sleep(2.4)
        if not CONTROL:
            drop(f"ip daddr 127.0.{g.index + 1}.1")

    for a in net.accounts[2:5]:
        spawn(lose)
        code = ask(g, "/v1/transfers", net.sign(a, 0, shop, 10**8), 20)[1].get("code")
        time.sleep(0.2)
        assert ask(other, "/v1/transfers", net.sign(lender, lender.next, a, 500))[0] == 200
        lender.next += 1
        if "rival" in sys.argv:
            net.validators[3].kill()
            spawn(ask, g, "/v1/transfers", net.sign(a, 0, shop, 7))
            time.sleep(0.1)
        heal()
        time.sleep(6)
        if "rival" in sys.argv:
            view = ask(g, f"/v1/accounts/{a.address}")[1]
            say("the answer was", code, "; next is", view["next"], "; contested:", bool(view.get("proof")))
            return view["next"] == 0 and bool(view.get("proof"))
        status = ask(other, f"/v1/accounts/{a.address}/receipts/0")[0]
        say("the answer was", code, "; with nothing sent again, its lookup gets", status)
        if code == "insufficient_funds" and status == 200:
            return True


main(story)
