"""Z7028. The first holder to be shown a new account's address is lost, with the file. The other two have confirmed right shares, and can never use them."""

import os
import shutil

from lib import main, need


def attempt(net, tag, passes_on):
    names, file = [it + tag for it in ("finance", "legal", "security")], f"ceremony{tag}.json"

    def join(who):
        return net.run("holder", "join", file, "--wallet", who, "--yes")

    for it in names:
        net.ok("holder", "create", "--name", it, "--wallet", it, "--out", it + ".card")
    net.ok("holder", "plan", "--threshold", 2, *[it + ".card" for it in names], "--out", file)
    for first in names * 3:
        if cold := join(first).last.get("address"):
            break
    net.fund(cold, 500)
    shutil.rmtree(f"{net.dir}/{first}")
    if not passes_on:
        os.remove(f"{net.dir}/{file}")

    a, b = [it for it in names if it != first]
    said = [str(join(it))[:60] for it in (a, b, a, b)][-1]
    net.ok("draft", net.wallet(1)[1], 400, "--from", cold)
    steps = [
        net.run("holder", "sign", step, "--wallet", who, "--yes")
        for step, who in (("draft.json", a), ("request.json", b), ("request.json", a))
    ]
    print(f"{first} is lost, {'but not' if passes_on else 'and so is'} the file. join: {said}. sign: {str(steps[0])[:110]}")
    return any(it.rc for it in steps)


def test(net):
    need(not attempt(net, "0", True), "with the file, the other two should sign")
    return attempt(net, "1", False)


main(test)
