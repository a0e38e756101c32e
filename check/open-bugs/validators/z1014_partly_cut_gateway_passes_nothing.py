"""Two sibling gateways. One has lost its link to validator 3. Validator 0's anchor is down, so it keeps its links and gives no vote. The sibling can pay.

With `control`, validator 0 is killed instead."""

import time

from cluster import Postgres, call, main, say
from extra import CONTROL, ask, drop, gateways, together


def story(net):
    db = Postgres(net, "db", 11600)
    net.found(prepare=lambda v: v.index == 0 and v.configure(anchor=db.url))
    g, sibling = gateways(net, 2)
    sibling.start()
    net.start()
    time.sleep(2)
    (net.validators[0] if CONTROL else db).kill()
    drop(f"ip daddr 127.0.{g.index + 1}.4")
    time.sleep(8)
    paid = together(lambda a: bool(net.pay(a, net.accounts[0], seconds=60)), net.accounts[4:14])
    other = ask(sibling, "/v1/transfers", net.sign(net.accounts[15], 0, net.accounts[0], 1))[0]
    assert other == 200
    say(
        f"{sum(paid)} of 10 senders had a receipt in 60 s. At the sibling: {other}. /ready:",
        [call(x.port, "/ready")[0] for x in (g, sibling)],
        "pulse:",
        call(g.port, "/v1/pulse")[0],
    )
    return not all(paid)


main(story)
