"""A holder who gave its part for an opening that was dropped refuses every later payment."""

from lib import main, need
from more import holders, turns


def test(net):
    shop, results = net.wallet()[1], {}
    for tag in ("control", "dropped"):
        cold = holders(net, tag)

        def pay(*names):
            net.ok("draft", shop, 5, "--from", cold)
            result = turns(net, tag, *names)
            return net.run("finish", "signed.json") if result.rc == 0 else result

        need(pay("finance", "legal", "finance").rc == 0, "the first payment should work")
        if tag == "dropped":
            net.ok("draft", "--thaw", "--lane", 1, "--from", cold)
            need(turns(net, tag, "finance", "security").rc == 0, "two turns should work")
        need(pay("finance", "legal", "finance").rc == 0, "the other two should pay")
        results[tag] = [pay(name, "security", name) for name in ("finance", "legal")] + [pay("security", "legal", "security")]
        print(tag, [(it.rc, it.last.get("error")) for it in results[tag]])
    print("draft --thaw:", net.run("draft", "--thaw", "--from", cold, as_json=False))
    net.ok("draft", "--thaw", "--lane", 1, "--from", cold)
    cure = turns(net, tag, "legal", "security", "legal")
    print("opening lane 1 after all:", cure.rc, cure.last.get("error", ""))
    if cure.rc != 0:
        net.ok("draft", "--thaw", "--lane", 2, "--from", cold)
        cure = turns(net, tag, "legal", "security", "legal")
        print("opening lane 2:", cure.rc, cure.last.get("error", ""))
    need(all(it.rc == 0 for it in results["control"]), "the control should pay")
    return any(it.rc != 0 for it in results["dropped"])


main(test)
