"""Z7063. A key is replaced, and the newcomer starts on no store. With one other validator down, a true receipt of a minute ago cannot be shortened.

`control` lets the newcomer keep the old store.
"""

import json
import time

from rig import main, need, say


def story(net):
    net.found(4, 16, ["--checkpoint-turn-ms", "10000", "--checkpoint-bytes", "60000"]).start()
    V, home = net.validators, net.home
    home.write("receipt.json", json.dumps(net.pay(net.accounts[9], net.accounts[10])))
    end = time.time() + 25
    net.pay_until(lambda: time.time() > end)
    key = net.draft_new_key(V[3])
    net.approve(V), need(net.has_opened(60), "the roster did not open")
    net.control or V[3].wipe()
    net.take_new_key(V[3], key), need(net.all_vote(60), "the newcomer does not vote")
    home.run("roster", "fetch"), home.run("short-keys")
    home.run("shorten", "receipt.json", "--timeout", "20")
    V[0].kill()
    need(net.pay(net.accounts[11], net.accounts[10]), "three do not pay")
    done = home.run("shorten", "receipt.json", "--timeout", "35", check=False)
    say("with one down:", done.returncode, done.stdout[:20], done.stderr)
    return done.returncode != 0


main(story)
