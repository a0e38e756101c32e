"""`anchor leave --lost` reaches no peer. That store enrols anew and joins, with all peers up. The old database returns, and a standby
with the earlier key file starts while the validator reaches no peer. One validator lies. `control`: the command reached the peers."""

import sys

from ballots import ballot, collect, copy_of, need, spends_twice, verifies
from cluster import Postgres, main, say, wait
from extra import CONTROL, drop, heal
from stores import told


def story(net):
    first, second = (Postgres(net, f"db{i}", 11600 + i) for i in range(2))
    v = net.found(prepare=lambda v: v.index or v.configure(anchor=first.url)).start().validators[0]
    standby = copy_of(net, v, "standby", 11050)
    model = net.pay(*net.accounts[6:8])
    v.kill(15)
    first.kill()
    if not CONTROL:
        drop("ip daddr 127.0.1.0/24")
    told(v, "anchor", "leave", "--lost")
    heal()
    v.configure(anchor=second.url)
    v.run("anchor", "setup")
    told(v, "anchor", "enrol")
    v.start()
    need(net.all_vote(60), "it did not move")
    first.start()
    drop("ip daddr 127.0.1.0/24")
    standby.start()
    wait(standby.is_voting, 35)
    return spends_twice(net, model, standby)


def two(net):
    """Two validators do the same, and nobody lies."""
    first, second = (Postgres(net, f"db{i}", 11600 + i) for i in range(2))
    a, b, c, d = net.found(prepare=lambda v: v.index > 1 or v.configure(anchor=first.url)).start().validators
    model = net.pay(*net.accounts[6:8])
    standbys = [copy_of(net, v, f"standby{v.index}", 11050 + v.index) for v in (a, b)]
    with open(standbys[1].path("network/peers.toml")) as file:
        peers = file.read()
    standbys[1].write("network/peers.toml", peers.replace(f":{a.port}", f":{standbys[0].port}"))
    for v in (a, b):
        v.kill(15)
        if not CONTROL:
            drop(f"ip daddr 127.0.{v.index + 1}.0/24")
        v.run("anchor", "leave", "--lost")
        heal()
        v.configure(anchor=second.url)
        v.run("anchor", "setup")
        v.run("anchor", "enrol")
        v.start()
        need(net.all_vote(60), "it did not move")
    drop("ip daddr 127.0.1.0/24", "ip daddr 127.0.2.0/24")
    for standby in standbys:
        standby.start()
        wait(standby.is_voting, 25)
    x, y = (ballot(net, net.accounts[2], payee) for payee in net.accounts[3:5])
    say([collect(x, it) for it in (*standbys, c)], [collect(y, it) for it in (a, b, d)])
    return all([verifies(net, model, paper) for paper in (x, y)])


main(two if "two" in sys.argv else story)
