"""A validator logs to a pipe whose reader has stalled, as a paused journald or log shipper has. One other validator is down.

With `control`, the reader goes on reading. With `gateway`, it is the gateway's log, and a validator restarts."""

import os
import subprocess
import sys
import time

from cluster import BIN, call, main, say
from extra import CONTROL, spawn


def story(net):
    net.found(4, 16, ["--checkpoint-bytes", "40000", "--checkpoint-turn-ms", "5000"])
    v, (reading, writing) = net.gateway if "gateway" in sys.argv else net.validators[0], os.pipe()
    v.process = subprocess.Popen([BIN, *v.args], cwd=v.dir, stdout=writing, stderr=writing)
    net.start()
    if CONTROL:
        spawn(lambda: [0 for _ in iter(lambda: os.read(reading, 65536), b"")])
    spawn(lambda: [os.write(writing, b"\n") for _ in range(70000)])
    time.sleep(2)  # In place of 64 KB of its own lines.
    net.validators[3].kill()
    if v is net.gateway:
        time.sleep(1)
        net.validators[3].start()
        net.all_vote(30)
        net.validators[2].kill()
    end = time.time() + 25
    while (receipt := net.pay(net.accounts[0], net.accounts[1], seconds=35)) and time.time() < end:
        pass
    say(
        net.paid(),
        "payments, and the last had",
        "a receipt;" if receipt else "none in 35 s;",
        net.phases(),
        call(net.gateway.port, "/ready"),
    )
    return not receipt


main(story)
