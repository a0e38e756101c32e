"""Once its whole disk has gone back, a holder signs a second transfer for a slot. The rest of F26 is fixed, and is the control."""

import os
import shutil

from lib import main, need
from more import broken, holders, turns


def test(net):
    (_, slow), got = broken(net), {}
    for case, id in (("with an id", ["--id", "bob"]), ("with no id", [])):
        (old, _, phrase), ann, bob = net.wallet(100), net.wallet()[1], net.wallet()[1]
        need(net.run("pay", ann, 5, "--wallet", old, *slow).rc == 75, "it should be pending")
        if id:
            net.run("pay", bob, 7, *id, "--wallet", old, *slow)
        else:
            need(net.run("pay", bob, 7, "--wallet", old, *slow).rc == 75, "it should be pending")
        net.ok("pay", bob, 7, *id, "--wallet", net.restore(phrase))
        result = net.run("pay", ann, 1, "--wallet", old)
        got[case] = net.balance(bob)
        print(f"{case}: the old folder's next payment exits with {result.rc}, and says {result.err.strip()[-130:]!r}. Bob has {got[case]}")
    need(set(got.values()) == {700}, "the controls should pay once")

    cold, shop = holders(net, "h"), net.wallet()[1]
    shutil.copytree(f"{net.dir}/h-legal", f"{net.dir}/backup")
    net.ok("draft", shop, 10, "--from", cold)
    need(turns(net, "h", "finance", "legal", "finance").rc == 0, "the first should be signed")
    net.ok("draft", shop, 30, "--from", cold)
    need(turns(net, "h", "security", "legal", "security").rc == 1, "the control should be refused")

    def rival(program):
        shutil.rmtree(f"{net.dir}/h-legal")
        shutil.copytree(f"{net.dir}/backup", f"{net.dir}/h-legal")
        need(turns(net, "h", "security").rc == 0, "the other holder should begin")
        usual, net.bin = net.bin, program
        second = net.run("holder", "sign", "request.json", "--wallet", "h-legal", "--yes")
        net.bin = usual
        return second if second.rc else net.run("holder", "sign", "request.json", "--wallet", "h-security", "--yes")

    need(rival(net.bin).rc == 1, "with no reboot, the restored folder should refuse")

    def rebooted(state):
        """A reboot empties shared memory."""
        boot = "unshare --mount sh -c 'mount -t tmpfs none /dev/shm && exec \"$@\"' sh"
        program = net.write("rebooted", f'#!/bin/sh\n{state} exec {boot} "{net.bin}" "$@"\n')
        os.chmod(program, 0o755)
        return program

    need(rival(rebooted("")).rc == 1, "after a reboot, the restored folder should still refuse")
    second = rival(rebooted(f"XDG_STATE_HOME={net.dir}/old-state"))
    print("a rival, with the holder's whole disk restored:", second.rc, second.last.get("error", "signed"))
    return second.rc == 0


main(test)
