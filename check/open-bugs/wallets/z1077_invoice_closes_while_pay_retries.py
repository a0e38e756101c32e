"""The shop cancels its invoice while pay cannot reach a gateway. The payment is first delivered 7 s later."""

import threading
import time

from lib import main, need
from more import Merchant, broken


def test(net):
    shop, got = Merchant(net), {}
    for case, timeout in (("control, it times out and is repeated", 4), ("it is still retrying", 25)):
        folder, (proxy, _), invoice = net.wallet(100)[0], broken(net), shop.api("invoices", {"amount": "700"})
        before, path, seen = net.balance(shop.address), f"invoices/{invoice['id']}", []

        def later():
            time.sleep(3)
            shop.api(f"{path}/cancel", {})
            time.sleep(7)
            seen.append((shop.api(path)["status"], net.balance(shop.address) - before))
            proxy.drops = False

        (thread := threading.Thread(target=later)).start()
        pay = ("pay", invoice["payment_link"], "--wallet", folder, "--gateway", proxy.url)
        said = net.run(*pay, "--timeout", timeout)
        thread.join()
        need(seen and seen[0][0] != "open" and seen[0][1] == 0, f"the invoice should be cancelled and unpaid: {seen}")
        if "control" in case:
            said = net.run(*pay)
        got[case] = net.balance(shop.address) - before
        print(f"{case}: exit {said.rc}, and the shop got {got[case]}")
    return got["it is still retrying"] > 0


main(test)
