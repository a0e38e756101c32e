"""Z5101. A validator is down while a roster gives a peer a new key. It comes back with one wrong bit in one blob, and stays `loading`.

The control comes last: with the rosters in its folder, it votes. With the argument `control`, no key changes.
"""

import glob
import os

from rig import main, need, say, wait


def story(net):
    net.found(7, genesis=["--checkpoint-turn-ms", "3000", "--checkpoint-bytes", "65536"]).start()
    damaged, *others = net.validators
    net.pay_until(lambda: all(v.status().get("checkpoint") for v in net.validators))
    damaged.kill()
    blobs = glob.glob(damaged.path("store/blobs/*"))
    chunks = [
        it for it in blobs if os.path.getsize(it) == max(map(os.path.getsize, blobs))
    ]  # A state has one here. An older state's may be left.
    for chunk in chunks:
        with open(chunk, "r+b") as file:
            first = file.read(1)
            file.seek(0), file.write(bytes([first[0] ^ 1]))
    say("validator 0 is down, and one bit of its state is wrong")

    if not net.control:
        key = net.draft_new_key(others[-1])
        net.approve(others)
        need(net.has_opened(60), "the roster did not open")
        net.take_new_key(others[-1], key)
        need(net.all_vote(60, others), f"the others do not vote: {net.phases()}")
        say("seat 6 has a new key")
    net.pay_until(lambda: not any(os.path.exists(v.path("store/blobs", os.path.basename(it))) for v in others for it in chunks))
    say("the six others have made later checkpoints, and dropped that blob")

    damaged.start()
    if wait(damaged.is_voting, 70):
        return False
    say("after 70 s validator 0 says:", damaged.ready())
    say("its log ends:", damaged.log().splitlines()[-1])
    damaged.kill(), damaged.run("roster", "fetch"), damaged.start()
    need(wait(damaged.is_voting, 40), "it does not vote, even with the rosters in its folder")
    say("control: with the rosters in its folder, it votes")
    return True


main(story)
