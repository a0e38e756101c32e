"""Validators accept a loss, and confirm 600 new payments. One operator then restores a backup from before the loss, by the guide.
The others refuse its checkpoint, but that validator votes with a ledger that lacks the 600. A real network refuses such a loss.

With `returns`, there is no backup: a validator that was given up is switched on again.
With `control`, the backup is from after the loss."""

import sys
import time

from cluster import main, say, wait
from extra import CONTROL
from losses import QUICK, accept_loss, back_up, lose, restore, row_of


def story(net):
    net.found(genesis=QUICK).start()
    V, (payer, shop, other) = net.validators, net.accounts[9:12]
    back_up(V[0])
    net.pay_until(lambda: V[3].status().get("checkpoint", 0) > 2000)
    back_up(V[3])
    V[3].reboot()
    [lose(v) for v in V[:3]]
    restore(V[0])
    if "returns" in sys.argv:
        [v.start() for v in V[:3]]
        assert wait(lambda: set(net.phases()[:3]) == {"recovering"}, 40)
        for v in V[:3]:
            v.kill(15)
            v.run("recover", "--accept-loss")
            v.run("trust", "--despite-loss")
            v.start()
        assert net.all_vote(90, V[:3]), net.phases()
    else:
        lose(V[3])
        accept_loss(net)

    for _ in range(600):
        assert net.pay(payer, shop)
        time.sleep(0.015)
    assert wait(lambda: all(v.status()["checkpoint"] and row_of(v, payer)[0] == 600 for v in V[:3]), 30)
    say("the payer, at validators 0 to 2:", [row_of(v, payer) for v in V[:3]])
    if CONTROL:
        back_up(V[3])
    if "returns" not in sys.argv:
        restore(V[3])
    V[3].start()
    assert net.all_vote(60), net.phases()
    time.sleep(15)
    rows = [row_of(v, payer) for v in V]
    net.gateway.kill()
    net.gateway.start()
    rival = net.send(net.sign(payer, 0, other, 777), 10)
    say("now:", rows, "and a second receipt for slot 0:", bool(rival))
    return bool(rival) or any(row[0] < 600 for row in rows)


main(story)
