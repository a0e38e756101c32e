"""One validator's vault is away until it is full, and it falls behind. Another validator dies. The guide says that the full one
then goes beyond its budget, since payments need it. But the first payment takes over 30 s. The turns are the default's.

With `control`, the vault comes back just as the other dies."""

import os
import threading
import time

from cluster import call, main, say, wait
from extra import CONTROL


def story(net):
    def prepare(v):
        if v.index == 1:
            os.mkdir(v.path("vault"))
            v.configure(vault="vault", disk_budget_mib=4)

    net.found(genesis=["--checkpoint-bytes", "131072"], settings={"disk_budget_mib": 8}, prepare=prepare).start()
    V, A, done = net.validators, net.accounts, threading.Event()
    os.rename(V[1].path("vault"), V[1].path("away"))

    def load(payer):
        while not done.wait(0.02):
            net.pay(payer, A[-1])

    threads = [threading.Thread(target=load, args=(payer,), daemon=True) for payer in A[:4]]
    [t.start() for t in threads]
    assert wait(lambda: "no settling" in V[1].log(), 150)
    time.sleep(65)
    done.set()
    [t.join() for t in threads]
    assert net.pay(A[10], A[12], seconds=3)

    V[2].kill()
    if CONTROL:
        os.rename(V[1].path("away"), V[1].path("vault"))
    began, signed = time.time(), net.sign(A[11], 0, A[12], 1)
    patience = 40
    paid = wait(lambda: call(net.gateway.port, "/v1/transfers", signed, patience)[0] == 200, 100)
    took = time.time() - began
    say("paid" if paid else "not paid", f"after {took:.0f} s", net.phases(), [v.status() for v in V[:2]])
    if not paid:
        say("another payer:", call(net.gateway.port, "/v1/transfers", net.sign(A[13], 0, A[12], 1), 35), call(net.gateway.port, "/ready"))
        os.rename(V[1].path("away"), V[1].path("vault"))
        assert net.send(signed, 30)
        say("paid, with the vault back")
    return took > 30


main(story)
