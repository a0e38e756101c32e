"""One validator is full, since its vault is away, and another dies. Validators finish a payment themselves, and it settles.
The gateway goes on calling it `pending`, however often it is sent again.

With `control`, the vault comes back just as the other dies. With `patient`, the client waits for each answer."""

import os
import sys
import time

from cluster import call, main, say, wait
from extra import CONTROL
from losses import QUICK, row_of


def story(net):
    def prepare(v):
        if v.index == 1:
            os.mkdir(v.path("vault"))
            v.configure(vault="vault", disk_budget_mib=1)

    net.found(genesis=QUICK, prepare=prepare).start()
    V, (payer, shop), port = net.validators, net.accounts[11:13], net.gateway.port
    os.rename(V[1].path("vault"), V[1].path("away"))
    while "no settling" not in V[1].log():
        assert net.pay(net.accounts[1], shop)
    end = time.time() + 6
    net.pay_until(lambda: time.time() > end)
    V[2].kill()
    if CONTROL:
        os.rename(V[1].path("away"), V[1].path("vault"))
    signed = net.sign(payer, 0, shop, 1)

    def is_confirmed():
        status = call(port, "/v1/transfers", signed, 35 if "patient" in sys.argv else 5)[0]
        say("the gateway says", status or "nothing", "and the payer's next sequence is", row_of(V[0], payer)[0])
        return status == 200

    if wait(is_confirmed, 70):
        return False
    say("a lookup:", call(port, f"/v1/accounts/{payer.address}/receipts/0", timeout=8)[0], call(port, "/ready"))
    return True


main(story)
