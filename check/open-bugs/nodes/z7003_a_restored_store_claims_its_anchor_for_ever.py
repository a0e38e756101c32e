"""Z7003. An anchored validator's store is restored from a backup, while payments go on and each turn of 8 s makes a checkpoint.

It installs a checkpoint, takes its own anchor for a stranger's, waits 9 s, is behind again, and so on. It votes only once payments stop.
`control` gives it an empty disk instead, and `unanchored` drops the anchors. `turn=N` sets the turn's seconds.
"""

import shutil
import signal
import sys
import time

from rig import Postgres, main, need, say, spawn, wait


def story(net):
    pg = None if "unanchored" in sys.argv else Postgres(net, "pg", 11900)
    pg and pg.sql("GRANT EXECUTE ON FUNCTION pg_stat_file(text, boolean) TO lantern")
    turn = int(next((it[5:] for it in sys.argv if it.startswith("turn=")), 8))
    net.found(genesis=["--checkpoint-turn-ms", f"{turn}000", "--checkpoint-bytes", "100000"], settings=pg and {"anchor": pg.url}).start()
    v, others, result = net.validators[0], net.validators[1:], []
    v.kill(signal.SIGTERM), shutil.copytree(v.path("store"), v.path("backup")), v.start()
    need(net.all_vote(20), "it did not restart")

    def restore():
        time.sleep(3)
        v.wipe()
        wait(lambda: others[0].status()["checkpoint"] > 1000, 3 * turn)
        if not net.control:
            shutil.copytree(v.path("backup"), v.path("store")), v.run("recover")
        v.start(), say("it starts on", "an empty disk" if net.control else "its backup")
        began, is_voting = time.time(), wait(v.is_voting, 90)
        say(
            f"after {time.time() - began:.0f} s it says:",
            v.ready()[:60],
            "| installs:",
            v.log().count("installing the checkpoint"),
            "| false warnings about the anchor:",
            v.log().count("the anchor is empty or has gone back"),
            "| paid:",
            sum(a.next for a in net.accounts),
        )
        result.append(is_voting)

    spawn(restore)
    net.pay_until(lambda: result, 250)
    if not result[0]:
        began = time.time()
        say("payments stop. It votes:", wait(v.is_voting, 60), f"after {time.time() - began:.0f} s")
    return not result[0]


main(story)
