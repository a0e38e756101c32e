"""A TypeScript subscription with no cursor that begins while its gateway restarts misses payments, with no gap."""

import threading
import time

from lib import main, need


def test(net):
    seen = {}
    for how in ("restarts later", "is restarting"):
        _, shop, _ = net.wallet(1)

        def meanwhile():
            time.sleep(2)
            if how == "restarts later":
                net.kill("g1")
            net.ok("pay", shop, 5, "--wallet", "ln/wallets/faucet", "--gateway", net.gateways[0])
            time.sleep(1)
            net.start("g1")
            time.sleep(7)
            net.fund(shop, 6)

        if how == "is restarting":
            net.kill("g1")
        thread = threading.Thread(target=meanwhile)
        thread.start()
        seen[how] = net.node(f"""
            const seen = {{ amounts: [], gap: false }};
            for await (const event of new sdk.Client(network, ['{net.gateways[1]}']).subscribe('{shop}', {{ signal: AbortSignal.timeout(16000) }})) {{
              seen.amounts.push(...event.receipts.map((it) => it.inclusion.transfer.amount));
              seen.gap ||= event.gap;
            }}
            say(seen);""")
        thread.join()
        print(f"the gateway {how}; 500 and 600 are paid after subscribe():", seen[how])
    need({"500", "600"} <= set(seen["restarts later"]["amounts"]), "the control should show both")
    need("600" in seen["is restarting"]["amounts"], "the feed should have connected")
    return "500" not in seen["is restarting"]["amounts"] and not seen["is restarting"]["gap"]


main(test, gateways=2)
