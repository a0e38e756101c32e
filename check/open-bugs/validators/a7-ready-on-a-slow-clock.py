"""A running validator's clock is set 30 s back. It refuses every batch. With `control`, its clock is left alone. It needs libfaketime."""

import glob
import sys
import time

import wire
from cluster import call, main, say


def story(net):
    def prepare(v):
        if v.index == 0:
            v.write("clock", "+0")
            v.env = {
                "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
                "FAKETIME_TIMESTAMP_FILE": v.path("clock"),
                "FAKETIME_CACHE_DURATION": "1",
                "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                "FAKETIME_DISABLE_SHM": "1",
                "NO_FAKE_STAT": "1",
            }

    net.found(prepare=prepare).start()
    v, a = net.validators[0], net.accounts[5]
    if "control" not in sys.argv:
        v.write("clock", "-30")
    time.sleep(20)
    answer = wire.vote(v.port, wire.batch(net.id, a, wire.body_of(a, 0, net.accounts[0], 1))[1])[0]
    gauge = [line for line in call(v.admin, "/metrics")[1].decode().splitlines() if line.startswith("lantern_validator_voting ")]
    say("asked for a vote:", answer, "; /ready:", call(v.admin, "/ready"), gauge)
    return answer != "vote" and v.is_voting()


main(story)
