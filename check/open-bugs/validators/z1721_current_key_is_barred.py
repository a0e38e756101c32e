"""On $LANTERN_OLD_BIN a key leaves its anchor, runs with none, and enrols again. All are upgraded. Then it loses its disk.
`control`: it did not run between the two anchors."""

import shutil

from cluster import BIN, Postgres, main, say
from extra import CONTROL, OLD


def need(passed, why):
    if not passed:
        raise RuntimeError(why)


def story(net):
    db = Postgres(net, "db", 11600)
    v = net.found(founder=OLD, prepare=lambda v: v.index or v.configure(anchor=db.url)).validators[0]
    net.start()
    v.kill(15)
    v.run("anchor", "leave")
    if not CONTROL:
        v.configure(anchor="none")
        v.start()
        need(net.all_vote(60), "it did not leave")
        v.kill(15)
    v.configure(anchor=Postgres(net, "new", 11601).url)
    v.run("anchor", "setup")
    v.run("anchor", "enrol")
    v.start()
    need(net.all_vote(45), "it did not move")
    for u in reversed(net.validators):
        u.kill(15)
        u.bin = BIN
        u.start()
        if not net.all_vote(25):
            say("upgrade", net.phases())
            return True
    v.reboot()
    shutil.rmtree(v.path("store"))
    v.start()
    is_back = net.all_vote(35)
    say("lost disk", net.phases())
    return not is_back


main(story)
