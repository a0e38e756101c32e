"""A trusted start begins on a clock that is an hour fast, and is set 3 s later. A twin starts 10 s after it has voted.
`control`: the clock was right."""

import shutil
import time

from cluster import main, say, wait
from extra import CLOCK, CONTROL, knob, with_faults
from wire import batch, body_of, vote


def need(passed, why):
    if not passed:
        raise RuntimeError(why)


def twice(net, sender, *nodes):
    """Whether the two processes vote for rivals in the first slot of `sender`."""
    rivals = [batch(net.id, sender, body_of(sender, 0, payee, 100))[1] for payee in net.accounts[:2]]
    votes = [vote(node.port, rival)[0] for node, rival in zip(nodes, rivals)]
    say("ready:", [node.ready()[:70] for node in nodes], "for two rivals:", votes)
    return votes == ["vote", "vote"]


def go_on_signing(net, *nodes):
    shown = []
    for sender in net.accounts[2:5]:
        time.sleep(7)
        shown.append(twice(net, sender, *nodes))
    return all(shown)


def copy_of(net, v, name, port):
    """The same key file and settings, with no store."""
    node = net.add(name, port, ["validator"])
    shutil.copy(v.path("validator.key"), node.dir)
    node.configure(**{**v.settings, "listen": f"0.0.0.0:{port}", "admin": f"127.0.0.1:{node.admin}"})
    return node


def story(net):
    v = net.found().start().validators[0]
    twin = copy_of(net, v, "twin", 11050)
    v.reboot()
    with_faults(v)
    knob(v, CLOCK, 0 if CONTROL else 3600)
    v.run("trust")
    v.start()
    time.sleep(3)
    knob(v, CLOCK, 0)
    need(net.all_vote(60) and net.pay(*net.accounts[6:8]), "the validator does not vote")
    time.sleep(10)
    twin.start()
    need(wait(twin.is_voting, 60), "the twin does not vote")
    return go_on_signing(net, v, twin)


main(story)
