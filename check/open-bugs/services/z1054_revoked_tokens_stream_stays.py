"""A gateway's token is revoked, and it reloads. The token's stream of server-sent events stays, and goes on getting payments.

CONTROL=1: the gateway is restarted instead."""

import json
import os
import signal
import threading
import time

import requests
from lib import Net, lantern, log, main, path


def test():
    net = Net()
    gateway, config = net.gateways[0], path("net/gateways/0/gateway.toml")
    payee = net.payer(1)
    made = [lantern("gateway", "token", name) for name in ("kept", "revoked")]
    plain = open(config).read()

    def listing(clients):
        def entry(it):
            return "\n[[clients]]\n" + "".join(f"{k} = {json.dumps(v)}\n" for k, v in it["client"].items())

        open(config, "w").write(plain + "".join(map(entry, clients)))
        gateway.signal(signal.SIGHUP)
        time.sleep(2)

    listing(made)
    url, headers, lines = f"{net.urls[0]}/v1/accounts/{payee.address}/payments", {"Authorization": "Bearer " + made[1]["token"]}, []
    stream = requests.get(url, headers=headers, stream=True)
    stream.raise_for_status()

    def follow():
        try:
            for line in stream.iter_lines(chunk_size=1):
                lines.append(line)
        except requests.RequestException:
            pass

    threading.Thread(target=follow, daemon=True).start()
    listing(made[:1])
    log(gateway.output().splitlines()[-1])
    if os.environ.get("CONTROL"):
        gateway.kill()
        gateway.start()
    time.sleep(70)
    log("a new request gets", requests.get(url, headers=headers, stream=True).status_code)
    net.bank.pay(payee.address, 424242)
    time.sleep(4)
    got = any(b'"424242"' in line for line in lines)
    log("70 s later, the old stream got a new payment:", got)
    return got


main(test)
