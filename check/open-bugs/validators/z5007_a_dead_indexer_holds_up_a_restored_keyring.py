#!/usr/bin/env python3
"""Z5007. While the first of two indexers is down, a restored keyring's stream shows no earlier deposit for over 30 s.

The second indexer is whole all the time. The control is the same restore with both up.
"""

import time

from cluster import say

from services import Known, main, need, town, wallet


def story(net):
    import lantern_pay as lp

    town(net, indexers=2)
    home, phrase = net.home.path, lp.generate_phrase()

    def client():
        return lp.Client(lp.Network(home("network")))

    need(net.pay(net.accounts[3], Known(lp.address_of(phrase, 1)), 500), "no deposit")
    wallet(net, "others", 1_000_000)  # The network has a history besides.
    others = lp.Wallet(home("others"), client())
    others.buy_depth(2048, at_most=10_000)
    others.pay_all([lp.Payment(net.accounts[1].address, 1, id=str(row)) for row in range(3000)], in_order=True)
    time.sleep(65)  # A new keyring follows only the last minute, and fetches what is older account by account.

    def restore(name):
        lp.create_wallet(home(name), phrase, passphrase=None)
        with lp.Keyring(home(name), client()) as keyring:
            keyring.open_accounts(3)
            stream, begin = keyring.deposits(), time.time()
            while time.time() < begin + 100 and not ((page := stream.poll(1)) and page.deposits):
                pass
            return time.time() - begin

    control = restore("a")
    net.indexers[0].kill()
    took = restore("b")
    say(f"the deposit came after {control:.1f} s with both indexers, and after {took:.1f} s with the first down")
    need(control < 12, "the control was slow")
    return took > 25


main(story)
