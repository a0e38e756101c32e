"""On 619b9194 ($LANTERN_BASE_BIN), `leave --lost` reaches no peer, and the key enrols anew. All upgrade, and it joins. A standby with
the earlier key file starts while the validator reaches no peer. One validator lies. `control`: the command reached the peers (shows too)."""

import os

from ballots import copy_of, need, spends_twice
from cluster import BIN, Postgres, main, wait
from extra import CONTROL, drop, heal
from stores import told


def story(net):
    first, second = (Postgres(net, f"db{i}", 11600 + i) for i in range(2))
    base = os.environ["LANTERN_BASE_BIN"] + "/lantern"
    v = net.found(prepare=lambda v: v.index or v.configure(anchor=first.url), founder=base).start().validators[0]
    model, standby = net.pay(*net.accounts[6:8]), copy_of(net, v, "standby", 11050)
    v.kill(15)
    first.kill()
    if not CONTROL:
        drop("ip daddr 127.0.1.0/24")
    told(v, "anchor", "leave", "--lost")
    heal()
    v.configure(anchor=second.url)
    v.run("anchor", "setup")
    v.run("anchor", "enrol")
    v.start()
    need(net.all_vote(60), "it did not move")
    for it in net.validators:
        it.kill(15)
        it.bin = BIN
        it.start()
        need(net.all_vote(40), "the upgrade strands a validator")
    first.start()
    drop("ip daddr 127.0.1.0/24")
    standby.start()
    wait(standby.is_voting, 30)
    return spends_twice(net, model, standby)


main(story)
