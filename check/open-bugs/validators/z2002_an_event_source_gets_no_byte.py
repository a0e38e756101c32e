"""Z2002: a gateway that has had no quorum sends an `EventSource` not one byte, for as long as that lasts.

With `control`, the request lacks `Cache-Control: no-cache`.
"""

import http.client
import time

from cluster import call, main, say, wait
from extra import CONTROL


def story(net):
    g = net.found().gateway
    g.start()
    assert wait(lambda: call(g.port, "/ready")[0], 20)
    headers = {"Accept": "text/event-stream"} | ({} if CONTROL else {"Cache-Control": "no-cache"})
    c, began = http.client.HTTPConnection("127.0.0.1", g.port, timeout=45), time.time()
    c.request("GET", f"/v1/accounts/{net.accounts[2].address}/payments", headers=headers)
    try:
        say(c.getresponse().status, f"after {time.time() - began:.1f} s")
    except TimeoutError:
        say("no byte in 45 s")
        return True
    except ConnectionError:
        say("closed")
    return False


main(story)
