"""Beside a dark peer, an anchored validator gives way to a standby on a second primary, which never votes. The operator follows anchors.md.
`control`: it is first started and stopped once more, which the guide does not say."""

import shutil
import subprocess
import time

from cluster import Postgres, main, say, wait
from extra import CONTROL
from stores import told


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
    dark = net.validators[3]
    dark.kill()
    standby.start()
    need(wait(lambda: "another process" in v.ready(), 40), "the validator did not give way")
    standby.kill()
    v.kill(15)
    if CONTROL:
        v.start()
        time.sleep(12)
        v.kill(15)
    told(v, "recover", "--accept-loss")
    told(v, "trust", "--despite-loss")
    v.start()
    net.pay(*net.accounts[2:4], seconds=30)
    time.sleep(5)
    is_paid = net.pay(*net.accounts[2:4], seconds=10)
    say("paid:", bool(is_paid), v.ready())
    return not is_paid


main(story)
