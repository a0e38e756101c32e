"""Validators cannot reach each other, but all reach the gateway, and payments go on. A sender locks a transfer at one validator, and crashes.

With `control`, their links are whole."""

import struct
import time

import wire
from cluster import main, say, wait
from extra import CONTROL, drop, gateways


def story(net):
    net.found()
    gateways(net, 1)
    net.start()
    a, v = net.accounts[5], net.validators[0]
    if not CONTROL:
        drop("ip daddr 127.0.1.0-127.0.4.255")
    time.sleep(5)
    assert wire.vote(v.port, wire.batch(net.id, a, wire.body_of(a, 0, net.accounts[6], 7))[1])[0] == "vote"

    def settled():
        assert net.pay(net.accounts[0], net.accounts[1])
        return any(row[:40] == a.raw + struct.pack("<Q", 1) for row in v.ledger())

    done = wait(settled, 60)
    say("finished in 60 s:", done, "beside", net.paid(), "payments")
    return not done


main(story)
