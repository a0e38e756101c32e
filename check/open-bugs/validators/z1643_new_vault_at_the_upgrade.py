"""A validator of 619b9194 shares a vault. At the upgrade it is given a new, healthy folder of its own, as the changelog advises.
It takes that for unmounted, copies nothing, and stops voting. With `control`, the folder changes one restart later."""

import glob
import os
import sys

from cluster import BIN, main, say, wait

BASE = os.path.join(os.environ.get("LANTERN_BASE_BIN", ""), "lantern")


def story(net):
    shared, own = net.dir + "/shared", net.dir + "/own"
    os.mkdir(shared)
    os.mkdir(own)
    small = ["--checkpoint-bytes", "65536", "--checkpoint-turn-ms", "3000"]
    net.found(genesis=small, founder=BASE, prepare=lambda v: v.index or v.configure(vault=shared, disk_budget_mib=1)).start()
    v = net.validators[0]

    def parcels(vault):
        return len(glob.glob(vault + "/*/*/*"))

    def restart(vault):
        v.kill(15)
        v.bin = BIN
        v.configure(vault=vault)
        v.start()
        assert net.all_vote(60)

    net.pay_until(lambda: parcels(shared))
    if "control" in sys.argv:
        restart(shared)
        before = parcels(shared)
        net.pay_until(lambda: parcels(shared) > before)
    restart(own)
    net.pay_until(lambda: parcels(own) or v.ready() == "full", 200)
    wait(lambda: parcels(own), 10)
    say("parcels in the new vault:", parcels(own), "; /ready:", v.ready(), [it for it in v.log().splitlines() if "ERROR" in it][:1])
    return not parcels(own)


main(story)
