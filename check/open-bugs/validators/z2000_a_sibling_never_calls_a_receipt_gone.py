"""Z2000: all validators are up, and all have pruned a receipt. A transfer that is sent again at a cut-off sibling is told, for ever,
that a validator which did not answer may keep it, and to retry. Its home says the opposite. With `control`, neither is cut off.
"""

import os
import time

from cluster import main, say
from extra import CONTROL, ask, drop, gateways


def story(net):
    timing = ["--checkpoint-bytes", "100000", "--checkpoint-turn-ms", "3000", "--skew-ms", "600", "--delay-ms", "1000"]
    net.found(4, 16, timing, {"disk_budget_mib": 1})
    G = gateways(net, 2)
    G[1].start()
    net.start()
    a = net.accounts[0]
    net.pay_until(lambda: not any(os.path.exists(v.path("store/log/00000000000000000000.log")) for v in net.validators))
    # A restart makes a validator forget that it may vote in the slot again.
    for v in net.validators[:3]:
        v.kill()
        v.start()
        assert net.all_vote(30)
    path = f"/v1/accounts/{a.address}/receipts/0"
    time.sleep(3)
    assert [ask(g, path)[0] for g in G] == [410, 410]
    if not CONTROL:
        drop(f"ip daddr 127.0.{G[1].index + 1}.0/24")
        time.sleep(8)
    retries = 0
    for g in G * 3:
        status, body = ask(g, "/v1/transfers", net.sign(a, 0, net.accounts[1], 1), 20)
        say(g.name, status, body.get("retry"), body.get("detail"))
        assert status == 410
        retries += body["retry"]
    return retries >= 3


main(story)
