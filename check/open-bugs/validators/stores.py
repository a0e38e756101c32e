"""On top of core1's rig: what these scripts share."""

import glob
import os

from cluster import say


def segments(v):
    return sorted(glob.glob(v.path("store/log/*.log")))


def log_bytes(v):
    try:
        return sum(map(os.path.getsize, segments(v)))
    except OSError:
        return log_bytes(v)


def told(v, *args):
    done = v.run(*args, check=False)
    say(v.name, *args, "->", done.returncode, (done.stdout + done.stderr).strip()[-900:])
    return done
