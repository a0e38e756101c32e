"""Two operators of four have approved a draft. The validators' shared time source is a day fast for 10 s, and is then set right. Nothing reboots. The others approve.

With `control`, the clocks are left alone."""

import signal
import time

from cluster import main, say, wait
from extra import CLOCK, CONTROL, knob, with_faults


def story(net):
    net.found(4, 16, ["--checkpoint-turn-ms", "5000"], prepare=with_faults).start()
    V = net.validators
    v = V[0]
    v.run("roster", "describe", "--endpoint", f"127.0.1.100:{v.port}")
    v.run("roster", "draft", "seat.json", "--network", "network")
    for u in V[:2]:
        u.run("roster", "approve", v.path("roster.json"))
    for u in V:
        knob(u, CLOCK, 0 if CONTROL else 86400)
    time.sleep(10)
    for u in V:
        knob(u, CLOCK, 0)
    time.sleep(5)
    assert net.pay(net.accounts[0], net.accounts[1])
    for u in V[2:]:
        u.run("roster", "approve", v.path("roster.json"))

    def is_open():
        return all("step=Open" in u.log() for u in V)

    say("open within 12 turns:", wait(is_open, 60), net.phases())
    if not is_open():
        for u in V:
            u.kill(signal.SIGTERM)
            u.start()
            assert net.all_vote(30)
        say("after each is restarted:", wait(is_open, 20))
        say(v.run("roster", "status", "--network", "network", check=False).stdout)
    return not is_open()


main(story)
