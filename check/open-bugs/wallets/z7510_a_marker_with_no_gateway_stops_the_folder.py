"""Z7510. One process pays with an id and a reference, and a long timeout, through a link that loses transfers. Other processes of the
folder have a sound gateway, and can pay nothing for as long as it waits. CONTROL=1 leaves the reference out."""

import os
import subprocess
import time

from lib import main, need


def test(net):
    folder, shop = net.wallet(100)[0], net.wallet(1)[1]
    net.ok("pay", shop, 1, "--wallet", folder)
    broken = net.proxy()
    broken.drops = True
    terms = ["--id", "rent"] + ([] if os.environ.get("CONTROL") else ["--reference", "ab" * 16])
    command = [net.bin, "pay", shop, "5", *terms, "--wallet", folder, "--gateway", broken.url, "--timeout", "600"]
    slow = subprocess.Popen(command, env=net.env, stdin=subprocess.DEVNULL)
    try:
        time.sleep(2)
        began = time.time()
        result = net.run("pay", shop, 2, "--wallet", folder, "--gateway", net.gateways[0], "--timeout", 45)
        print(f"after {time.time() - began:.1f} s: {result}"[:260])
        need(slow.poll() is None, "the first should still wait")
        return result.rc != 0
    finally:
        slow.kill()


main(test)
