"""On top of cluster.py: the guide's backup, restore and acceptance of a loss, and an indexer."""

import http.client
import json
import os
import shutil
import struct
import subprocess

from cluster import call, wait
from extra import unbech

QUICK = ["--checkpoint-bytes", "131072", "--checkpoint-turn-ms", "3000"]
BACK_UP = """cd store && rm -rf .linked && mkdir -m 700 .linked && chown --reference=. .linked && cp -al * .linked &&
    { tar -cf ../next.tar -C .linked . || [ $? = 1 ]; } && sync ../next.tar && mv ../next.tar ../store.tar && rm -r .linked"""


def back_up(v):
    assert wait(lambda: not subprocess.run(BACK_UP, shell=True, cwd=v.dir, capture_output=True).returncode, 10)


def lose(v):
    v.reboot()
    shutil.rmtree(v.path("store"), ignore_errors=True)


def restore(v):
    v.kill()
    subprocess.run("rm -rf store; mkdir store; tar -xf store.tar -C store", shell=True, cwd=v.dir, check=True)
    v.run("recover")


def accept_loss(net):
    for v in net.validators:
        v.start()
    assert wait(lambda: set(net.phases()) == {"recovering"}, 40), net.phases()
    for v in net.validators:
        v.kill(15)
        v.run("recover", "--accept-loss")
        v.start()
    assert net.all_vote(90), net.phases()


def indexer(net, name, port, *more):
    node = net.add(name, port, ["indexer", "--network", "network", "--listen", f"127.0.0.1:{port}", *more])
    node.start()
    return node


def status_of(node):
    status, body = call(node.port, "/v1/status")
    return json.loads(body) if status == 200 else {}


def row_of(v, account):
    """Its next sequence and its balance, in that validator's ledger."""
    rows = call(v.admin, "/accounts")[1]
    at = rows.find(account.raw)
    return struct.unpack("<QQ", rows[at + 32 : at + 48]) if at >= 0 else None


class Shop:
    """A merchant service, with a wallet. It can be paid as an account is."""

    def __init__(self, net, port=11700):
        self.node = node = net.add("shop", port, ["merchant"])
        node.env = {"LANTERN_NETWORK": node.path("network"), "HOME": node.dir}
        node.run("wallet", "create", "--test", "--wallet", "hot")
        self.address = node.run("address", "--wallet", "hot").stdout.split()[0]
        self.raw = unbech(self.address)
        made = node.run("--json", "merchant", "init", "--name", "s", "--wallet", "hot", "--listen", f"127.0.0.1:{port}")
        self.key = json.loads(made.stdout)["api_key"]
        os.mkdir(node.path("witnesses"))
        node.write("merchant.toml", 'witnesses = "witnesses"\n' + open(node.path("merchant.toml")).read())
        node.start()
        assert wait(lambda: call(port, "/health")[0] == 200, 30)

    def api(self, route, body=None):
        link = http.client.HTTPConnection("127.0.0.1", self.node.port, timeout=60)
        headers = {"Authorization": "Bearer " + self.key, "Idempotency-Key": os.urandom(8).hex(), "Content-Type": "application/json"}
        link.request("POST" if body else "GET", "/v1/" + route, body and json.dumps(body), headers)
        return json.loads(link.getresponse().read())
