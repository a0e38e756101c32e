"""In an outage, one sender streams 40,000 transfers in falling order. The limit for one sender is 16,384. It needs websocket-client.

With `control`, they come in rising order."""

import struct
import time

import websocket
import wire
from cluster import main, say
from extra import CONTROL, ask


def story(net):
    net.found().start()
    a, g = net.accounts[2], net.gateway
    bodies = [wire.body_of(a, q, net.accounts[3], 1) for q in (range(40000) if CONTROL else reversed(range(40000)))]
    signed = [b + a.key.sign(b"\x10lantern/transfer" + net.id + b).signature for b in bodies]
    for v in net.validators[2:]:
        v.kill()
    time.sleep(1)
    stream = websocket.create_connection(f"ws://127.0.0.1:{g.port}/v1/stream")
    for i in range(0, 40000, 250):
        stream.send_binary(struct.pack("<I", 250) + b"".join(signed[i : i + 250]))
        time.sleep(0.06)
    time.sleep(3)
    pooled = ask(g, "/v1/status")[1]["gateway"]["pooled"]
    say("the queue holds", pooled)
    assert pooled
    return pooled > 16384


main(story)
