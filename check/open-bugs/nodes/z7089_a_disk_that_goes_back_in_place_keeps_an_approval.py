"""Z7089. A store that is put back in place, with no reboot, brings back a revoked approval, and a key is replaced on it.

`control` leaves the store alone. `anchor` gives the validators one."""

import signal
import subprocess
import sys
import time

from rig import Postgres, main, need


def story(net):
    net.found(settings={"anchor": Postgres(net, "pg", 11900).url} if "anchor" in sys.argv else {}).start()
    net.draft_new_key(net.validators[3])
    v = net.validators[0]
    net.approve([v])
    time.sleep(4)
    subprocess.run(["cp", "-a", "store", "backup"], cwd=v.dir, check=True)
    v.run("roster", "revoke")
    v.kill(signal.SIGTERM)
    net.control or subprocess.run(["cp", "-a", "backup/.", "store/"], cwd=v.dir, check=True)
    v.start()
    need(net.all_vote(60), "all should vote")
    net.approve(net.validators[1:3])
    return net.has_opened(45)


main(story)
