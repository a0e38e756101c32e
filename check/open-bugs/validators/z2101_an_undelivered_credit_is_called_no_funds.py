"""Z2101: while validators cannot reach each other, a gateway says `insufficient_funds` of money whose receipt exists.

The links between four validators are cut. A payer gets a quorum's votes, and crashes. The payee spends that money at once.
With `control`, no link is cut.
"""

from cluster import main, say
from extra import CONTROL, ask, drop
from wire import batch, body_of, vote


def story(net):
    net.found(4).start()
    a, shop = net.accounts[2:4]
    if not CONTROL:
        drop(*[f"ip {side} 127.0.{i}.{j}" for i in range(1, 5) for j in range(1, 5) for side in ("saddr", "daddr")])
    request = batch(net.id, a, body_of(a, 0, shop, 500))[1]
    assert all(vote(v.port, request, 5)[0] == "vote" for v in net.validators)
    spending = net.sign(shop, 0, a, 10**8 + 400)
    status, answer = ask(net.gateway, "/v1/transfers", spending, 40)
    say(status, answer.get("code"), answer.get("next"))
    assert net.send(spending, 30)
    return answer.get("code") == "insufficient_funds"


main(story)
