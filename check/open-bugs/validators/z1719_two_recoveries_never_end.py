"""Two processes with one key and no store start together, each on a primary of its own. Does either vote, or say why not?
`control`: the second starts once the first votes."""

import shutil
import subprocess

from cluster import Postgres, main, say, wait
from extra import CONTROL


def need(passed, why):
    if not passed:
        raise RuntimeError(why)


def copy_of(net, v, name, port):
    """The same key file and settings, with no store."""
    node = net.add(name, port, ["validator"])
    shutil.copy(v.path("validator.key"), node.dir)
    node.configure(**{**v.settings, "listen": f"0.0.0.0:{port}", "admin": f"127.0.0.1:{node.admin}"})
    return node


def story(net):
    first, second = (Postgres(net, f"db{i}", 11600 + i) for i in range(2))
    url = "postgres://lantern@127.0.0.1:11600,127.0.0.1:11601/postgres"
    second.kill()
    v = net.found(prepare=lambda v: v.index or v.configure(anchor=url)).start().validators[0]
    standby = copy_of(net, v, "standby", 11050)
    # The standby has a group of its own, so that each process reaches only the server at its own site.
    rules = "tcp dport 11600 meta skgid 4242 reject with tcp reset\ntcp dport 11601 meta skgid 0 reject with tcp reset"
    standby.write("launch", f'#!/bin/sh\nexec setpriv --regid 4242 --clear-groups {standby.bin} "$@"\n')
    subprocess.run(["chmod", "+x", standby.path("launch")], check=True)
    standby.bin = standby.path("launch")
    shutil.rmtree(second.dir)
    subprocess.run([first.programs + "/pg_basebackup", "-d", first.url, "-D", second.dir, "-R", "-c", "fast"], check=True)
    subprocess.run(["chown", "-R", "nobody", second.dir], check=True)
    second.start()
    need(second.sql("SELECT pg_promote()") == "t", "no promotion")
    table = "table inet sites { chain c { type filter hook output priority 0;\n" + rules + "\n}\n}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    for _ in range(1 if CONTROL else 6):  # It shows in about one start of four.
        for node in (v, standby):
            node.reboot()
            shutil.rmtree(node.path("store"), ignore_errors=True)
        v.start()
        need(not CONTROL or wait(v.is_voting, 40), "no recovery")
        standby.start()
        is_settled = wait(lambda: standby.is_voting() or (v.is_voting() and not CONTROL), 62)
        say(v.ready()[:60], "/", standby.ready()[:60])
        if not is_settled:
            return True
    return False


main(story)
