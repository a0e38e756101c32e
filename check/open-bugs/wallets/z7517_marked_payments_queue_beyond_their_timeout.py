"""Z7517. 32 processes of one folder each pay once, with an id and a reference, through a gateway that is 300 ms away. They mark in
turn, and the later ones fail. 0.3.0 pays all. CONTROL=1 leaves the references out."""

import collections
import os
import time
from concurrent.futures import ThreadPoolExecutor

from far import Far
from lib import main


def test(net):
    shop, folder = net.wallet(1)[1], net.wallet(1000)[0]
    net.ok("pay", shop, 1, "--wallet", folder)
    url, count = Far(net, int(os.environ.get("ROUND_TRIP_MS", 300))).url, int(os.environ.get("COUNT", 32))

    def pay(at):
        reference = [] if os.environ.get("CONTROL") else ["--reference", f"{at + 1:032x}"]
        return net.run("pay", shop, 1, "--id", f"order {at}", *reference, "--wallet", folder, "--gateway", url)

    began = time.time()
    with ThreadPoolExecutor(count) as pool:
        results = list(pool.map(pay, range(count)))
    print(f"after {time.time() - began:.1f} s:", collections.Counter(it.code or "paid" for it in results))
    print({it.last["error"][-70:] for it in results if it.rc})
    return any(it.rc for it in results)


main(test)
