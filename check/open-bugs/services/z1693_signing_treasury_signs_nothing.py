"""A shop's owner pays a link by hand. That times out, and the link expires. The service then signs no withdrawal or refund, while it
says that it is `signing`, and gives them no `problem`.

CONTROL=1 runs `lantern cancel` first, and resumes.
"""

import contextlib
import os
import socket
import threading
import time

from lib import Net, Shop, lantern, log, main, path, session, until


def test():
    net = Net()
    shop, payee = Shop(net, funds=10_000), net.payer(1).address
    wallet = ["--wallet", path("shop0/hot")]
    shop.instances[0].kill()
    # A gateway that answers reads, and passes on no transfer.
    peers = path("net/network/peers.toml")
    plain = open(peers).read()
    drop_transfers(16010, 16000)
    open(peers, "w").write(plain.replace(":16000", ":16010"))
    expires = int(time.time()) + 8
    log("pay:", lantern("pay", f"lantern:{payee}?amount=7&expires={expires}", *wallet, "--timeout", 3, check=False))
    open(peers, "w").write(plain)
    until(lambda: time.time() > expires + 2 and session().get(net.urls[0] + "/ready").ok)
    assert net.balance(payee) == 1
    if os.environ.get("CONTROL"):
        lantern("cancel", *wallet, check=False)
    shop.instances[0].start()
    time.sleep(3)
    shop.post("treasury/resume")
    payout = shop.post("payouts", {"recipient": net.bank.address, "amount": "100"}, "w1")
    payout, state = shop.get(f"payouts/{payout['id']}?wait=12"), shop.get("treasury")["state"]
    log(
        "the withdrawal:",
        payout["status"],
        payout["problem"],
        "| the treasury:",
        state,
        "| /health:",
        session().get(shop.urls[0] + "/health").text,
    )
    return payout["status"] == "unsigned" and not payout["problem"] and state == "signing"


def drop_transfers(port, target):
    server = socket.create_server(("127.0.0.1", port))

    def pump(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                if data.startswith(b"GET /v1/stream"):
                    source.sendall(b"HTTP/1.1 404 X\r\ncontent-length: 0\r\n\r\n")
                elif data.startswith(b"POST /v1/transfers"):
                    return time.sleep(10)
                else:
                    sink.sendall(data)

    def accept():
        while True:
            near, far = server.accept()[0], socket.create_connection(("127.0.0.1", target))
            for pair in (near, far), (far, near):
                threading.Thread(target=pump, args=pair, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()


main(test)
