"""After two devices split the votes: `payout` never thaws, `finish` exits with 0 for a held payment, a stake passes its
ceiling, and Python's `next_sequence` stands still. Needs the wheel installed."""

import shutil

from lantern_pay import Client, Network
from lib import main, need


def test(net):
    proxy = net.proxy()
    proxy.drops = True
    broken, (_, shop, _) = ["--gateway", proxy.url, "--timeout", 3], net.wallet(1)
    payer = net.ok("wallet", "create", "--wallet", "one").last["address"]
    net.fund(payer, 1000)
    net.write("many.csv", f"{shop},0.01\n" * 4000)
    staking = ["payout", "many.csv", "--stake-up-to", "0.03", "--wallet", "one", "--not-paid-before"]
    for id in ("first", "control"):
        net.ok(*staking, "--id", id)
    first = net.ok("stake", "--wallet", "one").last["stake_address"]
    need(net.balance(first) == 3, "two payouts should stake 0.03 in all")

    shutil.copytree(f"{net.dir}/one", f"{net.dir}/two")
    (_, paid, _) = net.wallet()
    need(net.run("pay", paid, 10, "--id", "x", "--wallet", "one", *broken).rc == 75, "it should be pending")
    need(net.run("pay", paid, 30, "--id", "y", "--wallet", "two", *broken).rc == 75, "it should be pending")
    net.split_votes("one", "two")
    need(net.ok("balance", payer).last["undecided"], "the votes should have split")

    net.write("one.csv", f"{shop},35\n")
    payouts = [net.run("payout", "one.csv", "--id", "p", "--wallet", "one") for _ in range(2)]
    print("a payout from the frozen account, with its passphrase:", [(it.rc, it.code) for it in payouts])
    net.ok("pay", shop, 36, "--id", "z", "--wallet", "one")
    print("control: `lantern pay` thaws it, and pays")

    finished, repeated = net.run("finish", "--wallet", "one"), net.run("pay", paid, 10, "--id", "x", "--wallet", "one")
    print(f"the held payment: its payee has {net.balance(paid)}; finish gives {finished}; control, a repeat: exit {repeated.rc}")
    need(repeated.rc == 75, "the payment should be held")

    net.ok(*staking, "--id", "third")
    staked = sum(map(net.balance, {first, net.ok("stake", "--wallet", "one").last["stake_address"]}))
    print("staked in all, under a ceiling of 3:", staked)

    python, command = Client(Network(net.network)).balance(payer).next_sequence, net.ok("balance", payer).last["next"]
    print(f"the next sequence is {command} for the command, and {python} for Python")
    return payouts[-1].rc != 0 or finished.rc == 0 or staked > 3 or python != command


main(test, gateways=2, two_sites=True)
