"""A key moves to another anchor on this build, and the validator goes back to $LANTERN_OLD_BIN. No copy ever runs.
`joined`: it first votes on both builds, and then loses its disk. `control`: the older build's commands make the move."""

import shutil
import sys

from cluster import BIN, Postgres, main, say
from extra import CONTROL, OLD


def need(passed, why):
    if not passed:
        raise RuntimeError(why)


def story(net):
    db = Postgres(net, "db", 11600)
    v = net.found(founder=OLD, prepare=lambda v: v.index or v.configure(anchor=db.url)).validators[0]
    for u in net.validators:
        u.bin = BIN
    net.start()
    v.kill(15)
    v.bin = OLD if CONTROL else BIN
    v.run("anchor", "leave")
    v.configure(anchor=Postgres(net, "new", 11601).url)
    v.run("anchor", "setup")
    v.run("anchor", "enrol")
    if "joined" in sys.argv:
        v.bin = BIN
        v.start()
        need(net.all_vote(45), "it did not move")
        v.kill(15)
        v.bin = OLD
        v.start()
        say("plain going back:", net.all_vote(10))
        v.reboot()
        shutil.rmtree(v.path("store"))
    v.bin = OLD
    v.start()
    is_back = net.all_vote(40)
    say(v.ready(), v.log()[-300:])
    return not is_back


main(story)
