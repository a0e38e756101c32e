"""In the first start after `anchor leave`, the disk hangs. A standby takes over, votes and dies. The disk comes back. One validator lies.
`control`: the disk hangs in a later recovery."""

import time

from ballots import ballot, collect, copy_of, need, verifies, with_liar
from cluster import Postgres, main, say, wait
from extra import CONTROL, HANG, drop, heal, knob, with_faults


def story(net):
    db = Postgres(net, "db", 11600)
    a, liar, c, d = net.found(prepare=lambda v: v.index or v.configure(anchor=db.url)).start().validators
    model = net.pay(*net.accounts[6:8])
    a.kill(15)
    a.run("anchor", "leave")
    a.configure(anchor="none")
    if CONTROL:
        a.start()
        need(net.all_vote(60), "it did not leave")
        a.reboot()
        a.run("recover")
    standby = copy_of(net, a, "standby", 11050)
    with_faults(a)
    drop("ip daddr 127.0.1.0/24")
    a.start()
    time.sleep(8)
    knob(a, HANG, 1)
    heal()
    time.sleep(4)
    standby.start()
    need(wait(standby.is_voting, 40), "the standby does not vote")
    time.sleep(5)
    x = ballot(net, net.accounts[2], net.accounts[3])
    say(a.ready(), "; the standby:", collect(x, standby))
    standby.kill()
    heal()
    knob(a, HANG, 0)
    say("votes:", wait(a.is_voting, 30), a.ready())
    y = ballot(net, net.accounts[2], net.accounts[4])
    votes = [collect(y, a), collect(y, d), collect(x, c)]
    say(votes)
    return all([verifies(net, model, with_liar(net, paper, liar)) for paper in (x, y)])


main(story)
