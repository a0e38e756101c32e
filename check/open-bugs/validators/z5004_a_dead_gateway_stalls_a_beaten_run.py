#!/usr/bin/env python3
"""Z5004. While one listed gateway is dead, a run whose slot another transfer has taken waits out the whole timeout.

A second copy of the key pays just as a run leaves. A proxy holds the run for that moment, so that the race is always lost.
It is tried on the treasury, and on `lantern payout`. The control is the same with both gateways up.
"""

import shutil
import time

from cluster import say, wait

from services import Shop, main, need, relay, town, wallet


def story(net):
    town(net)
    first, second = net.gateways
    races, to = [], net.accounts[6].address

    def race(data):
        if data.startswith(b"GET /v1/stream") and races:
            races.pop()()

    urls = [relay(11210 + i, g.port, race) for i, g in enumerate(net.gateways)]
    shop = Shop(net)
    node = shop.nodes[0]
    peers = open(node.path("network/peers.toml")).read()
    node.write("network/peers.toml", peers.replace(":11200", ":11210").replace(":11201", ":11211"))
    shutil.copytree(node.path("hot"), net.home.path("hot"))
    shop.start()
    need(net.pay(net.accounts[3], shop.hot, 1_000_000), "no funds")
    wallet(net, "payroll", 1_000_000)
    shutil.copytree(net.home.path("payroll"), net.home.path("other"))

    def rival(name):
        return lambda: net.home.run("pay", to, "0.77", "--wallet", name, "--not-paid-before", "--gateway", f"http://127.0.0.1:{first.port}")

    def withdraw(key):
        begin = time.time()
        made = shop.must("payouts", {"recipient": to, "amount": "500"}, key=key)
        wait(lambda: shop.must(f"payouts/{made['id']}")["status"] == "confirmed", 70)
        return time.time() - begin

    def treasury(key):
        withdraw(key + "-warm"), races.append(rival("hot"))
        took = withdraw(key)
        need(not races, "no race took place")
        return took

    def payout(id, cents):
        net.home.write("rows.csv", "address,amount\n" + "".join(f"{to},{row + 1}.{cents}\n" for row in range(20)))
        races.append(rival("other"))
        begin = time.time()
        ended = net.home.run(
            "payout", "rows.csv", "--id", id, "--wallet", "payroll", "--gateway", urls[0], "--gateway", urls[1], check=False
        )
        need(not races, "no race took place")
        return time.time() - begin, ended.returncode, ended.stderr.strip()[-200:]

    control = treasury("a"), payout("a", "01")
    say("both gateways up: the treasury took %.1f s; lantern payout: %s" % control)
    need(control[0] < 10, "the control was slow")
    second.kill()
    took = treasury("b"), payout("b", "02")
    say("one gateway dead: the treasury took %.1f s; lantern payout: %s" % took)
    return took[0] > 20


main(story)
