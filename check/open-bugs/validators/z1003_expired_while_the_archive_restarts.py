"""Three validators have pruned a receipt, and the archive has it. The archive is paused for a second, and later restarted.

With `control`, it is left alone."""

import os
import signal
import threading
import time

from cluster import main, say
from extra import CONTROL, ask


def story(net):
    def prepare(v):
        return v.index == 3 and v.configure(archive=True, disk_budget_mib=None)

    net.found(
        4,
        16,
        ["--checkpoint-bytes", "100000", "--checkpoint-turn-ms", "3000", "--skew-ms", "600", "--delay-ms", "1000"],
        {"disk_budget_mib": 1},
        prepare,
    ).start()
    archive, path = net.validators[3], f"/v1/accounts/{net.accounts[0].address}/receipts/0"
    net.pay_until(lambda: all(not os.path.exists(v.path("store/log/00000000000000000000.log")) for v in net.validators[:3]))
    time.sleep(3)

    def look(when):
        began = time.time()
        status, body = ask(net.gateway, path)
        say(f"{when}: {status} after {time.time() - began:.2f} s", body if status != 200 else "")
        return status

    assert look("before") == 200
    if not CONTROL:
        archive.send(signal.SIGSTOP)
        threading.Timer(1, archive.send, [signal.SIGCONT]).start()
    answers = [look("paused for 1 s")]
    time.sleep(2)
    if not CONTROL:
        archive.kill(signal.SIGTERM)
    answers.append(look("restarting"))
    archive.start()
    net.all_vote(30)
    time.sleep(3)
    assert look("after") == 200
    return 410 in answers


main(story)
