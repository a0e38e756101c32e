"""`lantern history` exits with 0, lists a payment that never moved, and leaves out the one that did."""

import time

from lib import main, need


def test(net):
    proxy = net.proxy()
    proxy.drops = True
    proxy.marks.append(b"/receipts/")
    is_wrong = {}
    for amount in (6, 5):
        a, _, phrase = net.wallet(100)
        (_, ann, _), (_, bob, _) = net.wallet(), net.wallet()
        net.ok("history", "--wallet", a)
        broken = ["--wallet", a, "--gateway", proxy.url, "--timeout", 4]
        need(net.run("pay", ann, 5, "--id", "ann", *broken).rc == 75, "it should be pending")
        net.ok("pay", bob, amount, "--wallet", net.restore(phrase))
        # For one command, no gateway or indexer shows the slot's receipt. So it is when they have pruned it, or are down.
        net.kill("ix")
        need(net.run("finish", *broken).rc == 3, "the slot should be settled, with no receipt")
        net.start("ix")
        time.sleep(3)

        history = net.run("history", "--wallet", a)
        names = {ann: "Ann", bob: "Bob"}
        rows = [(names[it["transfer"]["recipient"]], it["fate"]) for it in history.values if it.get("direction") == "out"]
        print(
            f"the other device paid Bob {amount}: exit {history.rc}, complete {history.last.get('complete')}, rows {rows};",
            f"Ann has {net.balance(ann)}, and Bob {net.balance(bob)}",
        )
        is_wrong[amount] = history.rc == 0 and ("Bob", "confirmed") not in rows
    need(not is_wrong[6], "the control should show Bob's payment")
    return is_wrong[5]


main(test)
