"""Three validators of four have lost their disks, and recover. Nothing can be paid or read.

With `control`, they are down instead."""

import shutil
import time

from cluster import main, say
from extra import CONTROL, ask


def story(net):
    net.found().start()
    g = net.gateway
    for v in net.validators[1:]:
        v.kill()
        shutil.rmtree(v.path("store"))
    if not CONTROL:
        [v.start() for v in net.validators[1:]]
    time.sleep(20)
    pulse = ask(g, "/v1/pulse")
    say(net.phases(), "; /ready:", ask(g, "/ready")[1].get("detail"), "; pulse:", pulse[0], pulse[1].get("backlog"))
    return pulse == (200, {"backlog": False})


main(story)
