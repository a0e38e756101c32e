"""A validator's vault is away, its file system fills, and its anchor's row goes back. It starts with the vault back. Nearly all of
its store could be copied and pruned, but it waits for good. With `control`, the row does not go back."""

import glob
import os
import shutil
import subprocess
import sys
import time

from cluster import Postgres, main, say, wait
from stores import log_bytes, segments


def story(net):
    vault, disk, db = net.dir + "/vault", net.dir + "/disk", Postgres(net, "db", 11600)
    os.mkdir(vault)
    os.mkdir(disk)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2560k", "tmpfs", disk], check=True)
    settings = {"vault": vault, "store": disk + "/store", "disk_budget_mib": 2, "anchor": db.url}
    small = ["--checkpoint-bytes", "65536", "--checkpoint-turn-ms", "3000"]
    v = net.found(genesis=small, prepare=lambda v: v.index or v.configure(**settings)).start().validators[0]
    os.symlink(disk + "/store", v.path("store"))
    net.pay_until(lambda: glob.glob(vault + "/*/*/*"))
    db.sql("CREATE TABLE saved AS SELECT * FROM lantern_anchors")
    os.rename(vault, vault + "-away")
    net.pay_until(lambda: log_bytes(v) > 700_000)

    def is_last_block_full():
        return -os.path.getsize(segments(v)[-1]) % 4096 < 40

    for _ in range(1500):
        net.pay(net.accounts[9], net.accounts[0])
        time.sleep(0.05)
        if is_last_block_full():
            break
    v.kill()
    assert is_last_block_full()
    subprocess.run(["dd", "if=/dev/zero", f"of={disk}/other"], capture_output=True)
    if "control" not in sys.argv:
        db.sql("DELETE FROM lantern_anchors; INSERT INTO lantern_anchors SELECT * FROM saved")
    os.rename(vault + "-away", vault)
    v.start()
    votes = wait(v.is_voting, 60)
    say(v.ready(), "; log", log_bytes(v), "; free", shutil.disk_usage(disk).free, v.log().split(" start\n")[-1][-500:])
    return not votes


main(story)
