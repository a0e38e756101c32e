"""A validator leaves its anchor, recovers and votes. Later one bit goes bad in a record from before it left. With `control`, in a record from after."""

import signal

from cluster import Postgres, main, say, wait
from extra import CONTROL
from stores import log_bytes, segments, told


def story(net):
    db = Postgres(net, "db", 11600)
    net.found(prepare=lambda v: v.index == 0 and v.configure(anchor=db.url)).start()
    v = net.validators[0]
    net.pay_until(lambda: net.paid() > 100)
    v.kill(signal.SIGTERM)
    left = log_bytes(v)
    told(v, "anchor", "leave")
    v.configure(anchor=None)
    v.start()
    if not net.all_vote(90):
        raise RuntimeError(net.phases())
    net.pay_until(lambda: net.paid() > 300)
    v.kill(signal.SIGTERM)
    at = (left + log_bytes(v)) // 2 if CONTROL else left // 2
    with open(segments(v)[0], "r+b") as file:
        file.seek(at)
        byte = file.read(1)[0]
        file.seek(at)
        file.write(bytes([byte ^ 1]))
    for _ in range(3):
        v.start()
        wait(lambda: v.is_voting() or not v.is_running(), 70)
        say(v.ready(), "|", v.log().splitlines()[-1][:300])
        if v.is_running():
            break
    return not v.is_voting()


main(story)
