"""A restored wallet on a machine whose clock is 20 s fast can never pay or finish, though a gateway is well. Needs faketime."""

import shutil
import subprocess

from lib import Result, main, need


def test(net):
    need(shutil.which("faketime"), "install faketime")
    _, shop, _ = net.wallet()

    def skewed(offset, *args):
        env = dict(net.env, DONT_FAKE_MONOTONIC="1", FAKETIME_DONT_FAKE_MONOTONIC="1")
        command = ["faketime", "-f", offset, net.bin, "--json", *map(str, args), "--gateway", net.gateways[0]]
        return Result(subprocess.run(command, env=env, cwd=net.dir, capture_output=True, text=True))

    folder, _, phrase = net.wallet(100)
    need(skewed("+20", "pay", shop, 1, "--wallet", folder).rc == 0, "a wallet that was not restored should pay")
    need(skewed("+0", "pay", shop, 1, "--wallet", net.restore(phrase)).rc == 0, "a restored wallet with a right clock should pay")
    print("controls: the first folder pays with a fast clock, and a restored one with a right clock")

    restored = net.restore(phrase)
    results = [skewed("+20", "pay", shop, 5, "--id", "tea", "--wallet", restored)]
    results.append(skewed("+20", "finish", "--wallet", restored))
    results.append(skewed("+20", "pay", shop, 5, "--id", "tea", "--wallet", restored))
    print("restored, 20 s fast: pay, finish and pay exit with", [it.rc for it in results], "-", results[-1].last.get("error", "")[-190:])
    need(all(it.rc in (0, 75) for it in results), "each should pay, or be pending")
    return net.balance(shop) != 700


main(test)
