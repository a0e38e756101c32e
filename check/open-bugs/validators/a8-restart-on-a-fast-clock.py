"""One validator of four is down. Another's clock is 6 s fast, and it votes. It is killed and started. With `control`, the clock is right."""

import glob
import sys
import time

from cluster import main, say


def story(net):
    def prepare(v):
        if v.index == 0 and "control" not in sys.argv:
            v.env = {
                "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
                "FAKETIME": "+6",
                "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                "FAKETIME_DISABLE_SHM": "1",
                "NO_FAKE_STAT": "1",
            }

    net.found(prepare=prepare).start()
    v = net.validators[0]
    net.validators[3].kill()
    time.sleep(10)
    if not net.pay(net.accounts[0], net.accounts[1]):
        raise RuntimeError("it did not vote before the restart")
    say("a payment with its vote is confirmed; its clock is", v.status()["clock"] - int(time.time() * 1000), "ms ahead")
    v.kill()
    v.start()
    receipt = net.pay(net.accounts[0], net.accounts[1], seconds=90)
    say("after the restart:", net.phases(), "; a payment within 90 s:", bool(receipt), "\n", v.log().splitlines()[-1][:200])
    return not receipt


main(story)
