"""U14. An old folder sends what a restored one has paid. A holder's restored folder signs a second transfer for a slot."""

import shutil

from lib import main, need
from more import broken, holders, turns


def test(net):
    (_, slow), got = broken(net), {}
    for case, id in (("with an id", ["--id", "bob"]), ("with no id", [])):
        (old, _, phrase), ann, bob = net.wallet(100), net.wallet()[1], net.wallet()[1]
        need(net.run("pay", ann, 5, "--wallet", old, *slow).rc == 75, "it should be pending")
        if id:
            net.run("pay", bob, 7, *id, "--wallet", old, *slow)
        else:
            need(net.run("pay", bob, 7, "--wallet", old, *slow).rc == 75, "it should be pending")
        net.ok("pay", bob, 7, *id, "--wallet", net.restore(phrase))
        result = net.run("pay", ann, 1, "--wallet", old)
        got[case] = net.balance(bob)
        print(f"{case}: the old folder's next payment exits with {result.rc}, and says {result.err.strip()[-130:]!r}. Bob has {got[case]}")
    need(got["with an id"] == 700, "the control should pay once")

    cold, shop = holders(net, "h"), net.wallet()[1]
    shutil.copytree(f"{net.dir}/h-legal", f"{net.dir}/backup")
    net.ok("draft", shop, 10, "--from", cold)
    need(turns(net, "h", "finance", "legal", "finance").rc == 0, "the first should be signed")
    net.ok("draft", shop, 30, "--from", cold)
    need(turns(net, "h", "security", "legal", "security").rc == 1, "the control should be refused")
    shutil.rmtree(f"{net.dir}/h-legal")
    shutil.copytree(f"{net.dir}/backup", f"{net.dir}/h-legal")
    second = turns(net, "h", "security", "legal", "security")
    print("a rival, with the shared holder's folder restored:", second.rc, second.last.get("error", "signed"))
    return got["with no id"] > 700 or second.rc == 0


main(test)
