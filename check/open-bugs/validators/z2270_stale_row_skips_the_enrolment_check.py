"""A key moves from one anchor to a second with `--lost`. Its machine and the second go down, and the first returns. On a spare with the
first key file, `leave --lost` reaches no peer, yet `enrol` in the first is accepted with all peers up. A standby with the second
key file then starts while the spare reaches no peer. One validator lies. `control`: that `leave --lost` reached the peers."""

import shutil

from ballots import copy_of, move, need, spends_twice
from cluster import Postgres, main, wait
from extra import CONTROL, drop, heal
from stores import told


def story(net):
    first, second = (Postgres(net, f"db{i}", 11600 + i) for i in range(2))
    v = net.found(prepare=lambda v: v.index or v.configure(anchor=first.url)).start().validators[0]
    model = net.pay(*net.accounts[6:8])
    shutil.copy(v.path("validator.key"), v.path("backup"))
    v.kill(15)
    first.kill()
    move(v, second.url, "--lost")
    standby = copy_of(net, v, "standby", 11050)
    v.start()
    need(net.all_vote(60), "it did not move")
    v.reboot()
    second.kill()
    first.start()
    shutil.copy(v.path("backup"), v.path("validator.key"))
    v.configure(anchor=first.url, store="empty")
    if not CONTROL:
        drop("ip daddr 127.0.1.0/24")
    told(v, "anchor", "leave", "--lost")
    heal()
    if told(v, "anchor", "enrol").returncode:
        move(v, first.url, "--lost")
    v.start()
    need(net.all_vote(60), "it did not move back")
    second.start()
    drop("ip daddr 127.0.1.0/24")
    standby.start()
    wait(standby.is_voting, 30)
    return spends_twice(net, model, standby)


main(story)
