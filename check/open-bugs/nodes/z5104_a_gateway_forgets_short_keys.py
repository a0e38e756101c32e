"""Z5104. After a seat gets a new key, nobody gives the short key of the old one. So a new till can never verify an older short receipt.

A restarted gateway that reaches no validator also lists no keys, with status 200. The control is a till that saved the keys before the change.
"""

from rig import Node, cut, main, need, say, wait


def story(net):
    net.found(genesis=["--checkpoint-turn-ms", "3000"]).start()
    V, A, g = net.validators, net.accounts, net.gateway
    early, late = Node(net, "early", 41, 11401, []), Node(net, "late", 42, 11402, [])
    net.give_folder(early), net.give_folder(late)

    def keys():
        return (lambda status, body: (status, len(body["keys"]) if status == 200 else None))(*g.ask("/v1/short-keys"))

    need(wait(lambda: keys() == (200, 4), 20), "the gateway did not list four keys")
    early.run("short-keys")

    V[0].kill()  # So that seat 3 is among the signers.
    status, body = g.ask("/v1/receipts/short", need(net.pay(A[2], A[3]), "no payment"))
    need(status == 200, f"no short receipt: {body}")
    V[0].start()
    need(net.all_vote(60), "validator 0 did not come back")

    g.kill(), cut(*[(g, v) for v in V]), g.start()
    need(wait(lambda: keys()[0], 20), "the gateway did not start")
    is_denied = keys() == (200, 0)
    say("a restarted gateway that reaches no validator answers (status, keys):", keys())
    cut()

    key = net.draft_new_key(V[3])
    net.approve(V)
    need(net.has_opened(60), "the roster did not open")
    net.take_new_key(V[3], key)
    need(net.all_vote(60), "the new key does not vote")
    say("seat 3 has a new key. The gateway lists:", keys())

    def verifies(till):
        till.run("roster", "fetch"), till.run("short-keys"), till.write("tea.txt", body["code"])
        done = till.run("verify", "tea.txt", check=False)
        say(
            f"the {till.name} till has fetched the rosters and the short keys. `lantern verify` exits with {done.returncode}:",
            done.stderr.strip(),
        )
        return done.returncode == 0

    need(verifies(early), "the control failed")
    return not verifies(late) or is_denied


main(story)
