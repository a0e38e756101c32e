"""Faults of a whole machine: steps of its clock, suspensions, and lossy links."""

import mmap
import os
import re
import shutil
import signal
import subprocess
import sys
import time

from rig import NET, Node, call, nft

HERE = os.path.dirname(os.path.abspath(__file__))


def give_clocks(node):
    """Call this before the node starts."""
    library = os.path.join(node.net.dir, "clocks.so")
    if not os.path.exists(library):
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, HERE + "/clocks.c", "-ldl"], check=True)
    node.write("clocks", "\0" * 16)
    with open(node.path("clocks"), "r+b") as file:
        node.clocks = memoryview(mmap.mmap(file.fileno(), 16)).cast("q")
    node.env = dict(LD_PRELOAD=library, CLOCKS=node.path("clocks"))


def set_clock(node, seconds):
    node.clocks[0] = int(seconds * 1e9)


def suspend(nodes, seconds):
    """The steady clock stands still meanwhile. The time of day is right afterwards."""
    [it.send(signal.SIGSTOP) for it in nodes]
    time.sleep(0.1)
    began = time.monotonic_ns()
    time.sleep(seconds)
    lost = time.monotonic_ns() - began
    for it in nodes:
        it.clocks[1] -= lost
    [it.send(signal.SIGCONT) for it in nodes]


def weather(*rules):
    """Rules for all that goes to or from a validator's port. Clients' own links stay clean."""
    lines = [f"add rule inet w c th {end} 11000-11099 {r}\n" for r in rules for end in ("sport", "dport")]
    nft("table inet w { chain c { type filter hook input priority 1; }\n}\nflush chain inet w c\n" + "".join(lines))


def like_the_internet():
    """Nodes use datagrams only with an address that does not look like loopback. These are still on `lo`, in our own namespace."""
    NET[0] = "10.91"
    subprocess.run("ip address add 10.91.0.1/16 dev lo".split(), check=True)
    subprocess.run("ip link set lo mtu 1500 gso_max_size 1500 gso_max_segs 1".split(), check=True)


def metrics(node):
    status, body = call(node.admin, "/metrics")
    return {k: float(v) for k, v in re.findall(r"^(\S+) (\S+)$", body.decode(), re.M) if k[0] != "#"} if status == 200 else {}


def pairs(ones, others):
    return [p for a in ones for b in others if a is not b for p in [(a, b), (b, a)]]


def own_mounts():
    """Call this first. What is then mounted goes when the script ends."""
    if not os.environ.get("OWN_MOUNTS"):
        os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})


def mount(node):
    os.mkdir(node.path("disk"))
    subprocess.run(["mount", "-o", "loop", node.path("image"), node.path("disk")], check=True)


def give_disk(v):
    subprocess.run(
        ["mkfs.ext4", "-q", "-E", "lazy_itable_init=1,lazy_journal_init=1", "-J", "size=4", "-N", "2048", v.path("image"), "2g"],
        check=True,
        capture_output=True,
    )
    mount(v)
    v.configure(store="disk/store", witness="disk/witness")


LEADS = {}


def lead(v, node):
    """Has the address of `v` lead to `node`."""
    LEADS[v.port] = node.port
    rules = [f"add rule ip n c {kind} dport {a} dnat to :{b}\n" for a, b in LEADS.items() if a != b for kind in ("tcp", "udp")]
    nft("table ip n { chain c { type nat hook output priority -100; }\n}\nflush chain ip n c\n" + "".join(rules))


def snapshot(v):
    """Keeps `v` as a snapshot of a machine: its process stopped, and its disk as it is. Returns the machine that goes on.

    That is an ordinary restart on an exact image of the disk, in the same life.
    """
    v.send(signal.SIGSTOP), time.sleep(0.1)
    on = Node(v.net, f"{v.name}-on{len(v.net.nodes)}", v.index, v.port + 50, ["validator"])
    subprocess.run(["sync", "-f", v.path("disk")], check=True)
    subprocess.run(["fsfreeze", "-f", v.path("disk")], check=True)
    subprocess.run(["cp", "--sparse=always", v.path("image"), on.path("image")])
    subprocess.run(["fsfreeze", "-u", v.path("disk")], check=True)
    mount(on), v.net.give_folder(on), shutil.copy(v.path("validator.key"), on.dir)
    on.configure(**{**v.settings, "listen": f"0.0.0.0:{on.port}", "admin": f"127.0.0.1:{on.admin}"})
    lead(v, on), on.start()
    return on


def go_back(v, on):
    on.kill(), lead(v, v), v.send(signal.SIGCONT)


def discard(node):
    subprocess.run(["umount", node.path("disk")], check=True), os.rmdir(node.path("disk")), os.remove(node.path("image"))


def cut_power(nodes):
    """Keeps only what had reached each disk. The witness goes, as at any boot."""
    [v.send(signal.SIGSTOP) for v in nodes]
    for v in nodes:
        subprocess.run(["cp", "--sparse=always", v.path("image"), v.path("image.cut")], check=True)
    for v in nodes:
        v.kill(), discard(v), os.rename(v.path("image.cut"), v.path("image")), mount(v)
        os.path.exists(v.path("disk/witness")) and os.remove(v.path("disk/witness"))
