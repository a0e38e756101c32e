"""Z2016. An id is beaten, and paid under a new one, as the command advises. After a restore, a job repeats both ids. The first run
gets `unsure` for the beaten one. The second run of the same job pays it, with nobody's word.
"""

import time

from lib import main, need
from more import broken


def test(net):
    (_, down), other, twice = broken(net, 2), net.wallet(1)[1], []
    for kind in ("pay", "payout"):
        (first, _, phrase), ann = net.wallet(1000), net.wallet(1)[1]
        what = [ann, 25] if kind == "pay" else [net.write("wages.csv", f"{ann},25\n"), "--yes"]

        def pay(name, folder, *options):
            return net.run(kind, *what, "--id", name, "--wallet", folder, *options)

        need(pay("march", first, *down).rc == 75, "it should time out")
        net.ok("pay", other, 1, "--wallet", net.restore(phrase))
        beaten = pay("march", first)
        print(f"{kind}: the first folder: {beaten.rc} {beaten.last.get('error')}")
        need(beaten.rc != 0 and pay("march-again", first).rc == 0, "it should be beaten, and paid under a new id")
        time.sleep(3)

        restored = net.restore(phrase)
        for run in (1, 2):
            results = [pay(name, restored) for name in ("march", "march-again")]
            got = net.balance(ann) - 100
            print(f"{kind}: run {run}: {[(it.rc, it.code) for it in results]}. Ann has got {got} of 2500")
            need(run == 2 or got == 2500, "the control: the first run pays nothing, since Z1425 was fixed")
        twice.append(got > 2500)
    return any(twice)


main(test)
