"""Z7060. A standby claims the seat before it has caught up. It benches the running validator for 25 s, and never votes.

Six validators, of which one is dark. A standby with validator 0's key and an empty disk starts behind a slow link, so that it is
slow to catch up. Payments go on. `control` gives it a fast link. `idle` leaves out payments while it starts.
"""

import json
import os
import socket
import sys
import threading
import time

from rig import Node, main, need, say, spawn

RATE = 10**8 if "control" in sys.argv else int(os.environ.get("RATE", 40000))
IDLE = "idle" in sys.argv


def slow_link(port, to):
    server = socket.create_server(("127.0.0.1", port))

    def pump(a, b, rate):
        try:
            while data := a.recv(1000 if rate else 65536):
                b.sendall(data)
                rate and time.sleep(len(data) / rate)
        except OSError:
            pass
        a.close(), b.close()

    def serve():
        while True:
            near, _ = server.accept()
            try:
                far = socket.create_connection(("127.0.0.1", to))
            except OSError:
                near.close()
                continue
            spawn(pump, near, far, 0), spawn(pump, far, near, RATE)

    spawn(serve)


def story(net):
    net.found(6).start()
    V, A = net.validators, net.accounts
    net.pay_until(lambda: sum(a.next for a in A) > 2500, 100)
    V[5].kill()
    old, new = V[0], Node(net, "standby", 20, 11020, ["validator"])
    new.write("validator.key", old.key.file())
    net.give_folder(new)
    new.write("network/peers.toml", f"validators = {json.dumps([f'127.0.0.1:{v.port + 600}' for v in V])}\ngateways = []\n")
    new.configure(network="network", listen="0.0.0.0:11020", admin="127.0.0.1:11120", witness="witness", verify_threads=1)
    [slow_link(v.port + 600, v.port) for v in V]
    need(net.pay(A[0], A[1]), "five validators do not pay")
    IDLE and time.sleep(3)
    new.start(), say("the standby starts")
    IDLE and time.sleep(5)
    longest, end, over = 0, time.time() + 200, threading.Event()

    def watch(last=None):
        while not over.is_set():
            now = old.ready()[:40], new.ready()[:40], bool(new.status().get("life"))
            now != last and say("old, standby, has claimed:", now)
            last = now
            time.sleep(0.3)

    spawn(watch)
    while time.time() < end and not new.is_voting() and "never vote" not in new.ready():
        began = time.time()
        net.pay(A[0], A[1], seconds=100)
        longest = max(longest, time.time() - began)
        time.sleep(0.4)
    over.set()
    say(f"the longest payment took {longest:.1f} s; the standby: {new.ready()}")
    return longest > 20 or "never vote" in new.ready()


main(story)
