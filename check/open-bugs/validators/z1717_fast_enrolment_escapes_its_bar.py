"""A key is enrolled on a fast clock, which is then set. It moves to another anchor, and is cut off from its peers.
The old database is restored, and a standby with the earlier key file starts. `control`: the clock was right."""

import shutil
import subprocess

from cluster import Postgres, main, say, wait
from extra import CLOCK, CONTROL, drop, knob, with_faults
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


def copy_of(net, v, name, port):
    """The same key file and settings, with no store."""
    node = net.add(name, port, ["validator"])
    shutil.copy(v.path("validator.key"), node.dir)
    node.configure(**{**v.settings, "listen": f"0.0.0.0:{port}", "admin": f"127.0.0.1:{node.admin}"})
    return node


def story(net):
    db = Postgres(net, "db", 11600)

    def prepare(v):
        if v.index == 0:
            v.configure(anchor=db.url)
            with_faults(v)
            knob(v, CLOCK, 0 if CONTROL else 3600)

    v = net.found(prepare=prepare).validators[0]
    knob(v, CLOCK, 0)
    net.start()
    standby, dump = copy_of(net, v, "standby", 11050), net.home.path("dump")
    subprocess.run([db.programs + "/pg_dump", "-Fc", "-f", dump, db.url], check=True)
    v.kill(15)
    v.run("anchor", "leave")
    v.configure(anchor=Postgres(net, "new", 11601).url)
    v.run("anchor", "setup")
    v.run("anchor", "enrol")
    v.start()
    need(net.all_vote(90), "it did not move")
    drop("ip daddr 127.0.1.0/24")
    subprocess.run([db.programs + "/pg_restore", "--clean", "-1", "-d", db.url, dump], check=True)
    standby.start()
    wait(standby.is_voting, 35)
    return twice(net, net.accounts[2], v, standby)


main(story)
