"""W73. `lantern cancel` signs a rival. If the payment arrives late at another gateway, the votes split, and its money is held."""

import json
import threading
import time

from lib import main, need
from more import Liar, broken, pending


def test(net):
    (_, slow), front, held = broken(net), Liar(net), {}
    for case in ("control", "late"):
        (folder, payer, _), shop = net.wallet(100), net.wallet()[1]
        need(net.run("pay", shop, 60, "--id", "x", "--wallet", folder, *slow).rc == 75, "it should be pending")
        late = threading.Thread(
            target=net.run,
            args=("finish", net.write("late.json", json.dumps(pending(net, folder)[0])), "--gateway", net.gateways[1], "--timeout", 3),
        )

        def watch(method, path, body, forward):
            """Lies about nothing. It only times the late payment."""
            if path.startswith("/v1/transfers") and case == "late" and late.ident is None:
                for proxy in net.far:
                    proxy.quiet_until = time.time() + 1
                late.start()

        front.lie = watch
        result = net.run("cancel", "--wallet", folder, "--gateway", front.url, as_json=False)
        again = net.run("cancel", "--id", "x", "--wallet", folder, as_json=False)
        read = net.ok("balance", payer).last
        held[case] = int(read.get("held", 0))
        print(
            f"{case}: {str(result)[:300]}\n  again: exit {again.rc}. The shop has {net.balance(shop)}. The payer has {read['balance']}, and {held[case]} held"
        )
        late.ident and late.join()
    need(held["control"] == 0, "the control should hold nothing")
    return held["late"] > 0


main(test, gateways=2, two_sites=True)
