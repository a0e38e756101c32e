"""Z7027. With the replacement's file missing, `holder join` tells both stayers that it is done. Nobody has been replaced."""

import os

from lib import main, need


def attempt(net, is_missing):
    a, b, c, d = (f"{it}{int(is_missing)}" for it in ("finance", "legal", "security", "audit"))

    def join(who, file="ceremony.json"):
        return net.run("holder", "join", file, "--wallet", who, "--yes")

    for it in (a, b, c, d):
        net.ok("holder", "create", "--name", it, "--wallet", it, "--out", it + ".card")
    net.ok("holder", "plan", "--threshold", 2, a + ".card", b + ".card", c + ".card")
    for it in (a, b, c) * 3:
        join(it)
    os.remove(net.dir + "/ceremony.json")
    cold = net.ok("address", "--wallet", a).last["address"]
    net.fund(cold, 100)

    net.ok("holder", "replace", "--leaving", b, "--joining", d + ".card", "--wallet", a)
    if is_missing:
        os.remove(net.dir + "/ceremony.json")  # It is lost, or its drive is not mounted.
    answers = {it: join(it) for it in (a, c)}
    is_done = all(it.rc == 0 and it.last.get("address") == cold for it in answers.values())
    os.remove(net.dir + "/ceremony.json")

    net.ok("draft", net.wallet(1)[1], 5, "--from", cold)
    signs = all(
        net.run("holder", "sign", file, "--wallet", who, "--yes").rc == 0
        for file, who in (("draft.json", b), ("request.json", c), ("request.json", b))
    )
    print(
        f"file {'missing' if is_missing else 'there'}: {[str(it)[:40] for it in answers.values()]}. The leaver can still sign with a stayer: {signs}"
    )
    return is_done and signs


def test(net):
    need(not attempt(net, False), "with the file, the first lap should say that it awaits others")
    return attempt(net, True)


main(test)
