"""A validator reaches its peers only through a gateway, and one peer is dark. It restarts with a damaged blob, and stays `loading`.

With `control`, the blob is whole."""

import glob

from cluster import main, say
from extra import CONTROL, drop, heal


def story(net):
    net.found(genesis=["--checkpoint-bytes", "65536", "--checkpoint-turn-ms", "3000"]).start()
    V = net.validators
    net.pay_until(lambda: all(v.status().get("checkpoint", 0) for v in V))
    V[3].kill()
    V[0].kill()
    for path in [] if CONTROL else glob.glob(V[0].path("store/blobs/*")):
        V[0].write(path, "damaged")
    drop("ip daddr 127.0.1.0/24")
    V[0].start()
    paid = net.pay(net.accounts[9], net.accounts[1], seconds=62)
    say("paid" if paid else "no payment in 62 s", net.phases())
    heal()
    assert net.pay(net.accounts[9], net.accounts[1])
    return not paid


main(story)
