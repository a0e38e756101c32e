"""A gateway's `evidence` folder has a damaged file.

With `control`, it has none."""

from cluster import main, say
from extra import CONTROL


def story(net):
    net.found()
    g = net.gateway
    g.configure(evidence="evidence")
    net.start()
    g.kill()
    if not CONTROL:
        g.write("evidence/validator-1.json", "\0" * 2000)
    g.start()
    receipt = net.pay(net.accounts[0], net.accounts[1], seconds=10)
    say(g.process.poll(), g.log().splitlines()[-1])
    return not receipt


main(story)
