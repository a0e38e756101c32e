"""Z5105. A liar is caught signing twice, and its seat gets a new key and a new operator. `lantern status` goes on accusing that seat.

If the new key then signs twice, the gateway keeps no proof of that. The control is the first proof, which must be kept.
"""

from rig import P, main, need, say, wait
from wire import Liar, forge_vote


def story(net):
    net.found(genesis=["--checkpoint-turn-ms", "3000"])
    V, A, g = net.validators, net.accounts, net.gateway
    is_lying = [True]

    def answer(link, request):
        if request[0] == 0 and is_lying[0]:  # It votes for every batch.
            return b"\0" + request[1:77] + P("<HI", 3, 0) + forge_vote(net, V[3].key, request[1:77]) + bytes(4)

    def sign_twice(sender):
        g.ask("/v1/transfers", net.sign(sender, 0, A[1], 10**9), 15)
        V[0].kill()
        need(net.send(net.sign(sender, 0, A[1], 5)), "the second transfer was not paid")
        V[0].start(), need(wait(V[0].is_voting, 60), "validator 0 did not come back")

    def proofs():
        return [(it["voter"], it["first"]["header"].get("committee", 0)) for it in g.ask("/v1/status")[1]["double_votes"]]

    liar = Liar(V[3], answer)
    net.start()
    if not net.control:
        sign_twice(A[4])
        need(wait(lambda: proofs() == [(3, 0)], 10), "the liar was not caught")
    is_lying[0] = False

    key = net.draft_new_key(V[3])
    net.approve(V)
    need(net.has_opened(60), "the roster did not open")
    liar.key = key.key
    net.take_new_key(V[3], key)
    need(wait(lambda: g.ask("/v1/status")[1]["voting"] == 4, 60), "the new key does not vote")
    net.home.run("roster", "fetch")
    accusations = [line for line in net.home.run("status").stdout.splitlines() if "SIGNED TWICE" in line]
    say("the new key has told no lie. `lantern status` says:", accusations)

    is_lying[0] = True
    sign_twice(A[5])
    is_kept = wait(lambda: (3, 1) in proofs(), 5)
    say("the new key has signed twice. The gateway's proofs, as (seat, committee):", proofs())
    return bool(accusations) or not is_kept


main(story)
