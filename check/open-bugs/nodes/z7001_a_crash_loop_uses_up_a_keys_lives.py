"""Z7001 (from the lead Z6010). A validator with a lost disk is killed each time that it has claimed a life, about 2,700 times. It never votes again.

It takes about 25 minutes. `control` stops after 50 kills. A number as an argument is the most kills.
"""

import sys
import time

from rig import main, say, wait


def story(net):
    net.found().start()
    v, kills = net.validators[0], 0
    most = 50 if net.control else int(next((it for it in sys.argv if it.isdigit()), 3200))
    v.wipe()
    while kills < most:
        v.start()
        end = time.time() + 10
        while not (life := v.status().get("life")) and time.time() < end:
            time.sleep(0.015)
        if not life:
            break
        time.sleep(0.015)
        v.kill()
        kills += 1
        kills % 200 or say(kills, "kills; its life is", life)
    say(kills, "kills. It is now left alone")
    v.kill(), v.start()
    if wait(v.is_voting, 60):
        return say("it votes, in life", v.status()["life"])
    say("after 60 s:", v.ready(), "|", v.log().splitlines()[-1][:200])
    v.wipe(), v.start()
    say("on an empty disk again, it votes:", wait(v.is_voting, 30), v.ready())
    return True


main(story)
