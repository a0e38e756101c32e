"""One of four validators is an archive. The others have pruned. A subscriber asks for `cursor=oldest`. There is no fault.

With `control`, nobody prunes. With `away`, the history is short, and the archive is down for the first 10 s of the subscription."""

import os
import sys
import threading
import time

from cluster import call, main, say, wait
from extra import CONTROL, ask, events, gateways, together


def story(net):
    away = "away" in sys.argv

    def prepare(v):
        if v.index == 3 or CONTROL:
            v.configure(archive=True, disk_budget_mib=None)

    net.found(
        4,
        16,
        ["--checkpoint-bytes", "100000", "--checkpoint-turn-ms", "3000", "--skew-ms", "600", "--delay-ms", "1000"],
        {"disk_budget_mib": 2},
        prepare,
    )
    (g,) = gateways(net, 1)
    net.start()
    shop, archive = net.accounts[15], net.validators[3]

    def has_pruned():
        return all(not os.path.exists(v.path("store/log/00000000000000000000.log")) for v in net.validators[:3]) or CONTROL

    def loop(a):
        while a.next < (100 if away else int(os.environ.get("EACH", 4000))) or not has_pruned():
            assert net.pay(a, shop)

    together(loop, net.accounts[2:10])
    paid = sum(a.next for a in net.accounts[2:10])
    say(paid, "payments to the shop")
    for _ in range(5):  # Each gateway draws which validators it reads quickly.
        g.kill()
        g.start()
        assert wait(lambda: call(g.port, "/ready")[0] == 200, 30)
        time.sleep(2)
        if away:
            archive.kill()
            threading.Timer(10, archive.start).start()
        seen, gaps, began = set(), [], time.time()
        last = began
        for e in events(g, shop.address, "?cursor=oldest"):
            new = {(i["transfer"]["sender"], i["transfer"]["sequence"]) for b in e["bundles"] for i in b["inclusions"]} - seen
            seen |= new
            last = time.time() if new else last
            gaps += [round(time.time() - began, 1)] * e["gap"]
            if len(seen) == paid or time.time() > last + 30:
                break
        lacking = [(a.address, q) for a in net.accounts[2:10] for q in range(a.next) if (a.address, q) not in seen]
        say(
            f"{len(lacking)} of {paid} never came. The last came after {last - began:.1f} s. Gaps at {gaps}. The cursor is {e['cursor']};",
            net.phases(),
        )
        if lacking:
            status = ask(g, "/v1/accounts/%s/receipts/%d" % lacking[0])[0]
            say("the first of them, by slot:", status)
            assert status == 200
            return True
        if CONTROL:
            return False


main(story)
