"""Invoices are paid in time while the shop is down. After their deadline, one liar asks for votes on the same signed transfers again,
and serves those receipts. It answers first as the shop comes back, and the invoices expire.

The liar is the unchanged program, kept from hearing the first receipts. CONTROL=1 asks for no more votes.
"""

import os
import re
import struct
import subprocess
import sys
import time

from lib import Net, Shop, key_of, log, main, path, session, until

sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "../validators"))
import wire


def port(validator):
    return int(re.search(r'listen = "127.0.0.1:(\d+)"', open(path(f"net/validators/{validator}/validator.toml")).read())[1])


def certify_again(net, payer, body):
    header, request = wire.batch(net.id, payer, body)
    votes = b"".join(wire.vote(port(v), request, 20)[1] for v in range(3))
    return b"\2\0" + header + struct.pack("<I", 1) + body + header + struct.pack("<I", 3) + votes


def test():
    net = Net()
    shop, payers, honest, liar = Shop(net), [net.payer() for _ in range(5)], net.validators[:3], net.validators[3]
    invoices = [shop.post("invoices", {"amount": "1000", "expires_in": 8}) for _ in payers]
    shop.instances[0].kill()
    liar.pause()
    rules = f"tcp dport {port(3)} reject with tcp reset; udp dport {port(3)} drop;"
    subprocess.run(["nft", f"table inet t {{ chain c {{ type filter hook input priority 0; {rules} }}; }}"], check=True)
    time.sleep(1)
    for payer, invoice in zip(payers, invoices):
        assert payer.pay(shop.address, 1000, invoice["id"])["certificate"]["header"]["issued"] < invoice["expires_at"]
    net.gateways[0].kill()
    time.sleep(9)

    rest = bytes(8) + key_of(shop.address) + struct.pack("<Q", 1000)
    again = [] if os.environ.get("CONTROL") else zip(payers, invoices)
    deliveries = [certify_again(net, payer, key_of(payer.address) + rest + bytes.fromhex(it["id"])) for payer, it in again]
    [v.pause() for v in honest]
    subprocess.run(["nft", "delete table inet t"], check=True)
    liar.resume()
    for delivery in deliveries:
        until(lambda: (wire.ask(port(3), delivery) or b"")[:1] == b"\1")
    [v.resume() for v in honest]
    net.gateways[0].start()
    until(lambda: session().get(net.urls[0] + "/ready", timeout=2).ok)
    time.sleep(3)

    [v.pause() for v in honest]
    shop.instances[0].start()
    time.sleep(3)
    [v.resume() for v in honest]
    until(lambda: all(it["status"] != "open" for it in shop.get("invoices")), 90)
    states = [(it["status"], it["exception"]) for it in shop.get("invoices")]
    log(states)
    return ("expired", "late") in states


main(test)
