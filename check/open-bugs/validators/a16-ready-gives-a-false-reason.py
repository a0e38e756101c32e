"""A running validator's row is deleted, while one peer is down. /ready is asked why it does not vote. With `control`, its database is stopped."""

import sys
import time

from cluster import Postgres, main, say


def story(net):
    def prepare(v):
        if v.index == 0:
            v.db = Postgres(net, "db", 11600)
            v.configure(anchor=v.db.url)

    net.found(prepare=prepare).start()
    v = net.validators[0]
    net.validators[3].kill()
    v.db.kill() if "control" in sys.argv else v.db.sql("DELETE FROM lantern_anchors")
    time.sleep(20)
    say("/ready:", reason := v.ready())
    if reason in ("voting", "down"):
        raise RuntimeError(reason)
    return "has booted" in reason and "anchor" not in reason


main(story)
