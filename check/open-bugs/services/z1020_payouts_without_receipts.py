"""The service is paused for 35 s under a run of withdrawals. Some end `confirmed`, and their receipts are 404 for good, though the
gateway has them. It tries up to three times. CONTROL=1 pauses it for 5 s. INDEXER=1 runs an indexer. MODE=validators pauses two of those instead."""

import os
import time

from lib import Net, Shop, lantern, log, main, until


def test():
    net = Net(indexer=bool(os.environ.get("INDEXER")))
    shop = Shop(net, funds=10_000_000)
    sink = net.payer(10).address
    outages = 0
    victims = net.validators[2:] if os.environ.get("MODE") == "validators" else shop.instances
    for attempt in range(20):
        shop.post(
            "payouts/batch", [{"idempotency_key": f"{attempt}-{i}", "payout": {"recipient": sink, "amount": "100"}} for i in range(1000)]
        )
        until(lambda: len(shop.get("payouts?status=signed&limit=2")) > 1 or not shop.get("payouts?pending=true&limit=1"), pause=0.001)
        time.sleep(0.03)
        under_way = len(shop.get("payouts?status=signed"))
        for it in victims:
            it.pause()
        time.sleep(1)
        if under_way > 1:
            log(under_way, "withdrawals are signed; the outage begins")
            time.sleep(4 if os.environ.get("CONTROL") else 34)
        for it in victims:
            it.resume()
        until(lambda: not shop.get("payouts?pending=true&limit=1"), 90)
        outages += under_way > 1
        if outages == 3 or not all(shop.call("GET", f"payouts/{it['id']}/receipt").ok for it in shop.all("payouts")):
            break
    else:
        raise RuntimeError("never caught a run in flight")
    shop.healthy()
    shop.instances[0].kill()
    shop.instances[0].start()
    shop.healthy()
    time.sleep(5)
    done = [it for it in shop.all("payouts") if it["status"] == "confirmed"]
    lacking = [(it, answer) for it in done if not (answer := shop.call("GET", f"payouts/{it['id']}/receipt")).ok]
    log(len(lacking), "of", len(done), "confirmed payouts have no receipt:", sorted(it["sequence"] for it, _ in lacking)[:20])
    if lacking:
        log(
            lacking[0][1].status_code,
            lacking[0][1].text,
            "| the network has it:",
            "inclusion" in lantern("receipt", lacking[0][0]["sequence"], "--sender", shop.address),
        )
    return bool(lacking)


main(test)
