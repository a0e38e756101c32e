"""Once logs are pruned, the cursor "oldest" gives a gap in Python to a subscriber that has missed nothing. Needs the wheel."""

import glob
import time

from lantern_pay import Client, Network
from lib import main, need


def test(net):
    (folder, _, _), (_, shop, _), (_, sink, _) = net.wallet(9000), net.wallet(), net.wallet(1)
    net.ok("stake", "--depth", 4096, "--yes", "--wallet", folder)
    net.write("many.csv", f"{sink},0.01\n" * 20000)
    for turn in range(30):
        if glob.glob(f"{net.dir}/ln/validators/*/store/log/{0:020}.log"):
            net.ok("payout", "many.csv", "--id", turn, "--no-stake", "--wallet", folder)
    time.sleep(2)
    net.fund(shop, 5)

    def follow(cursor):
        feed, end, events = Client(Network(net.network)).payments(shop, cursor), time.time() + 7, []
        while time.time() < end:
            events += filter(None, [feed.poll(0.3)])
        need(any(it.receipts for it in events), "it should show the shop's only payment")
        return any(it.gap for it in events)

    oldest, none = follow("oldest"), follow(None)
    typescript = net.node(f"""let gap = false;
        for await (const event of new sdk.Client(network, ['{net.gateways[0]}']).subscribe('{shop}', {{ cursor: 'oldest', signal: AbortSignal.timeout(7000) }})) gap ||= event.gap;
        say(gap);""")
    print(f'a gap, in Python from "oldest": {oldest}; controls, Python with no cursor: {none}, TypeScript from "oldest": {typescript}')
    need(not none and not typescript, "the controls should have no gap")
    return oldest


main(test, extra=("--checkpoint-bytes", 1 << 20), budget=40)
