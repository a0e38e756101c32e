"""A JSON file with a byte order mark must be read, as `lantern verify` reads it, or the message must name the mark."""

import re

from rig import edit, run


def test(rig):
    rig.boot()
    rig.lantern("pay", rig.bob, "1", "--wallet", "alice", "--receipt", "receipt.json")
    rig.lantern("draft", rig.bob, "1", "--from", rig.carol)
    for name in ("receipt.json", "draft.json"):
        edit(name, lambda text: "\ufeff" + text)
    rig.lantern("verify", "receipt.json")
    for command in (["deliver", "receipt.json"], ["shorten", "receipt.json"], ["sign", "draft.json", "--wallet", "carol", "--yes"]):
        done = rig.lantern(*command, check=False)
        rig.check(command[0], done.returncode == 0 or bool(re.search("BOM|byte.order", done.said)), done.said[:100])


run(test)
