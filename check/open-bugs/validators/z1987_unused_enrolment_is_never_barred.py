"""A key moves to a second anchor, which is down before the first start there, so it moves to a third. The second returns, and a standby
with its key file starts while the validator reaches no peer. One validator lies. `control`: the validator once started on the second."""

from ballots import copy_of, move, need, spends_twice
from cluster import Postgres, main, wait
from extra import CONTROL, drop


def story(net):
    first, second, third = (Postgres(net, f"db{i}", 11600 + i) for i in range(3))
    v = net.found(prepare=lambda v: v.index or v.configure(anchor=first.url)).start().validators[0]
    model = net.pay(*net.accounts[6:8])
    v.kill(15)
    move(v, second.url)
    standby = copy_of(net, v, "standby", 11050)
    if CONTROL:
        v.start()
        need(net.all_vote(60), "it did not move")
        v.kill(15)
    second.kill()
    move(v, third.url, "--lost")
    v.start()
    need(net.all_vote(60), "it did not move again")
    second.start()
    drop("ip daddr 127.0.1.0/24")
    standby.start()
    wait(standby.is_voting, 35)
    return spends_twice(net, model, standby)


main(story)
