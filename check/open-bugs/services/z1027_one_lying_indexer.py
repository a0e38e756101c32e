"""A restored wallet names two indexers. The second is honest. The first is a proxy that gives one true transfer every 0.7 s.
The honest one is never asked, and no new id can be paid. CONTROL=1 has the first say nothing at all, which does no harm."""

import os
import re
import time

from liars import Proxy, honest, restore
from lib import Net, lantern, log, main, path


def test():
    net = Net(indexer=True)
    wallet = lantern("wallet", "create", "--test", "--wallet", "w")
    net.bank.pay(wallet["address"], 100_000)
    open(path("rows.csv"), "w").write("address,amount\n" + f"{net.bank.address},0.01\n" * 1000)
    lantern("payout", "rows.csv", "--id", "wages", "--wallet", "w", "--yes")
    time.sleep(3)

    def drip(route):
        time.sleep(300 if os.environ.get("CONTROL") else 0.7)
        return honest(re.sub(r"limit=\d+", "limit=1", route))

    first, second = Proxy(16410, drip), Proxy(16411, honest)
    restore(wallet, "again")
    results = []
    for _ in range(2):
        began = time.time()
        results.append(
            lantern(
                "pay",
                net.bank.address,
                1,
                "--id",
                "rent",
                "--wallet",
                "again",
                "--indexer",
                first.url,
                "--indexer",
                second.url,
                "--timeout",
                30,
                check=False,
            )
        )
        log(
            f"{time.time() - began:.0f} s:",
            results[-1].get("code", "paid"),
            results[-1].get("error", "")[:200],
            "| requests to the liar:",
            first.asked,
            "to the honest one:",
            second.asked,
        )
    return "error" in results[0]


main(test)
