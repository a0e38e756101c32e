"""A validator starts with no store, again and again. Each time another of its syncs fails with EIO.

With `control`, it keeps its store."""

import shutil

from cluster import main, say, wait
from extra import CONTROL, FAIL_IN, knob, with_faults


def story(net):
    net.found(prepare=with_faults).start()
    v, bad = net.validators[0], []
    for nth in range(1, 25):
        v.kill()
        if not CONTROL:
            shutil.rmtree(v.path("store"))
        knob(v, FAIL_IN, nth)
        v.start()
        if not wait(lambda: not v.is_running(), 2):
            break
        if "the disk failed" not in (last := v.log().splitlines()[-1]):
            bad.append((nth, v.process.returncode, last))
    say(f"of {nth - 1} failed syncs, these do not say that the disk failed:", bad)
    return bool(bad)


main(story)
