"""Z5103. Two validators have caught up by a checkpoint, one after the other. A lookup with `?earliest=true` then gets 410.

The two others still keep the receipt. The controls are the plain lookup, and the same lookup after only one has caught up.
"""

import collections

from rig import main, need, say, wait


def story(net):
    net.found(genesis=["--checkpoint-turn-ms", "3000", "--checkpoint-bytes", "65536"]).start()
    V, A = net.validators, net.accounts
    need(net.pay(A[9], A[10]), "no payment")
    net.pay_until(lambda: all((v.status().get("checkpoint") or 0) > 500 for v in V))

    def look_up(query):
        answers = [net.gateway.ask(f"/v1/accounts/{A[9].address}/receipts/0{query}") for _ in range(10)]
        say(
            f"  receipts/0{query}:",
            dict(collections.Counter((status, body.get("detail", "") if status else "") for status, body in answers)),
        )
        return {status for status, _ in answers}

    for v in V[:2]:
        need(look_up("?earliest=true") == {200}, "the lookup failed too soon")
        v.wipe(), v.start()
        need(wait(v.is_voting, 60), "the validator did not recover")
        say(v.name, "has lost its disk, and caught up")
    need(look_up("") == {200}, "the plain lookup failed")
    return 410 in look_up("?earliest=true")


main(story)
