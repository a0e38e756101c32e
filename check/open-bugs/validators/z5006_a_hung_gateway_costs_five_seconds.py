#!/usr/bin/env python3
"""Z5006. While any listed gateway hangs, a payment waits 4 to 5 s if the wallet is new, or another device paid last.

Two devices of one account take turns, and never overlap. One of two gateways is paused.
The control is the same with both gateways running. The promise is about half a second, and 0.8 s at most.
"""

import signal
import time

from cluster import say

from services import Known, as_json, main, need, town, typescript_pays


def story(net):
    town(net)
    to, made = net.accounts[6].address, as_json(net.home, "wallet", "create", "--test", "--wallet", "desk")
    need(net.pay(net.accounts[2], Known(made["address"]), 1_000_000), "no funds")

    def turns():
        times = {"command": [], "typescript": []}
        for _ in range(3):
            begin = time.time()
            net.home.run("pay", to, "1.00", "--wallet", "desk")
            times["command"].append(round(time.time() - begin, 1))
            paid = typescript_pays(net, phrase=made["phrase"], store="phone", to=to, amount=100)
            need(paid["outcome"] == "paid", paid)
            times["typescript"].append(round(paid["seconds"], 1))
        return times

    control = turns()
    say("both gateways run:", control)
    need(min(control["command"]) < 2, "the control was slow")
    net.gateways[1].send(signal.SIGSTOP)
    hung = turns()
    say("one hangs:", hung)
    return any(min(hung[kind]) > min(control[kind]) + 2.5 for kind in hung)


main(story)
