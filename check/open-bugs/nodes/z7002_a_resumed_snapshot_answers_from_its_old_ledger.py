"""Z7002. One validator goes back to a snapshot of its memory, and cannot yet reach its peers or its anchor.

It gives no vote. But it answers with balances from before a payment that it has settled and shown.
`anchors` gives all an anchor. `control` reboots it on the same old disk.
"""

import os
import struct
import sys
import time

from machine import give_disk, go_back, lead, own_mounts, pairs, snapshot
from rig import Postgres, cut, main, need, nft, say, wait
from wire import ask

own_mounts()


def story(net):
    pg = Postgres(net, "pg", 11900) if "anchors" in sys.argv else None
    pg and pg.sql("GRANT EXECUTE ON FUNCTION pg_stat_file(text, boolean) TO lantern")
    net.found(prepare=give_disk, settings=pg and {"anchor": pg.url}).start()
    v, (alice, shop) = net.validators[0], net.accounts[2:4]

    def answers(node):
        listed = [row[2] for row in node.ledger() or [] if row[0] == shop.raw]
        reply = ask(node.port, b"\4" + shop.raw, 0.5) or b""
        on_wire = [struct.unpack("<Q", reply[42:50])[0]] if reply[:34] == b"\3\1" + shop.raw else []
        return node.ready()[:40], listed, on_wire

    time.sleep(1)
    on = snapshot(v)
    need(wait(on.is_voting, 20) and net.pay(alice, shop, 90000000), "the machine did not go on")
    need(wait(lambda: answers(on)[1:] == ([190000000], [190000000]), 5), f"it did not settle: {answers(on)}")
    say("/ready, /accounts and the wire say:", answers(on))
    time.sleep(12)
    cut(*pairs([v], net.validators + net.gateways))
    pg and nft("table inet p { chain c { type filter hook input priority 0; tcp dport 11900 drop; }\n}\n")
    if net.control:
        on.kill(), lead(v, v), v.kill(), os.remove(v.path("disk/witness")), v.start()
    else:
        go_back(v, on)
    say("it has gone back")
    began, last, is_stale = time.time(), None, False
    while time.time() < began + 20:
        now = answers(v)
        now != last and say("they say:", now)
        last, is_stale = now, is_stale or 100000000 in now[1] + now[2]
        time.sleep(0.2)
    return is_stale


main(story)
