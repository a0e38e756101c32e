"""A validator comes back with an empty disk, while its peers are paused. It is asked for /accounts. With `control`, its disk is whole."""

import shutil
import signal
import struct
import sys

from cluster import Account, main, say, wait


def story(net):
    net.found().start()
    v, payee = net.validators[0], Account()
    net.pay(net.accounts[0], payee, 5000)

    def balance(rows):
        return [struct.unpack("<Q", row[40:48])[0] for row in rows if row[:32] == payee.raw]

    if not wait(lambda: balance(v.ledger()) == [5000], 10):
        raise RuntimeError("it did not settle")
    v.kill()
    if "control" not in sys.argv:
        shutil.rmtree(v.path("store"))
    for peer in net.validators[1:]:
        peer.send(signal.SIGSTOP)
    v.start()
    wait(v.ledger, 15)
    rows = v.ledger()
    say(
        "/ready:",
        v.ready(),
        "; /accounts:",
        "an error" if rows is None else f"200, with {len(rows)} of 17 accounts, and the payee's balance is {balance(rows)}",
    )
    return rows is not None and balance(rows) != [5000]


main(story)
