"""Z5102. A stream and a feed that were opened with no `committee=` go on after a key has changed.

The gateway takes a transfer from the stale client, and sends it proofs that it cannot verify. The control is a new request, which gets 426.
"""

import websocket
from rig import P, call, events, main, need, raw, say, spawn, wait


def story(net):
    net.found(genesis=["--checkpoint-turn-ms", "3000"]).start()
    V, A, g = net.validators, net.accounts, net.gateway
    stream, fed = websocket.create_connection(f"ws://127.0.0.1:{g.port}/v1/stream"), []

    def listen():
        try:
            while stream.connected:
                stream.recv()
        except (OSError, websocket.WebSocketException):
            pass

    def follow():
        for event in events(g, f"/v1/accounts/{A[3].address}/payments", timeout=60):
            fed.extend(it["certificate"]["header"].get("committee", 0) for it in event["bundles"])

    def is_paid_on_stream(sender):
        signed = net.sign(sender, 0, A[3], 5)
        try:
            stream.send_binary(P("<I", 1) + raw(signed["transfer"]) + bytes.fromhex(signed["signature"]))
        except (OSError, websocket.WebSocketException):
            return False
        return wait(lambda: (net.read(sender) or [0])[0] == 1, 10)

    spawn(listen), spawn(follow)
    need(is_paid_on_stream(A[5]) and wait(lambda: net.pay(A[4], A[3]) and fed, 10), "the stream or the feed did not work at first")
    key = net.draft_new_key(V[3])
    net.approve(V)
    need(net.has_opened(60), "the roster did not open")
    net.take_new_key(V[3], key)
    need(net.all_vote(60), "the new key does not vote")

    status = call(g.port, "/v1/transfers", net.sign(A[7], 0, A[3], 5))[0]
    need(status == 426, f"a new request got {status}")
    say("control: a new request with no `committee=` gets 426")
    is_taken = is_paid_on_stream(A[6])
    say("a transfer on the old stream is paid:", is_taken)
    need(net.pay(A[4], A[3]), "no payment")
    is_fed = wait(lambda: 1 in fed, 5)
    say("the old feed sends a receipt of committee 1:", is_fed)
    return is_taken or is_fed


main(story)
