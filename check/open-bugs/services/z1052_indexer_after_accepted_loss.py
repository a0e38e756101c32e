"""Every disk is lost, one backup is restored, and the loss is accepted, by the runbook. A slot is then used again.
The indexer drops the new, confirmed payment without a word: its payee gets a whole-looking statement without it.

CONTROL=1: the old receipt is delivered first, so no slot is used again. MODE=later: go on paying, past the next checkpoints."""

import json
import os
import shutil
import time

from lib import Net, lantern, log, main, path, session, until

INDEXER = "http://127.0.0.1:16404/v1/"


def test():
    net = Net(indexer=True, options=("--checkpoint-bytes", 3000))
    a, b, c = net.payer(), net.payer(1), net.payer(1)
    v = net.validators
    store, config = (lambda i: path(f"net/validators/{i}/store")), (lambda i: path(f"net/validators/{i}/validator.toml"))
    time.sleep(2)
    v[0].kill()
    shutil.copytree(store(0), path("backup"))
    v[0].start()
    time.sleep(2)
    old = a.pay(b.address, 500)
    time.sleep(4)
    for i in range(4):
        v[i].kill()
        shutil.rmtree(store(i))
    shutil.copytree(path("backup"), store(0))
    lantern("recover", "--config", config(0))
    for it in v:
        it.start()
    time.sleep(15)
    for i in range(4):
        v[i].kill()
        lantern("recover", "--accept-loss", "--config", config(i))
        v[i].start()
    time.sleep(5)
    until(lambda: session().get(net.urls[0] + "/ready").ok, 90)
    if os.environ.get("CONTROL"):
        json.dump(old, open(path("old.json"), "w"))
        lantern("deliver", path("old.json"))
    else:
        a.next = 0
    a.pay(c.address, 600)
    for _ in range(40 if os.environ.get("MODE") == "later" else 0):
        net.bank.pay(a.address, 1)
        time.sleep(1)
    time.sleep(25)
    statement = session().get(INDEXER + f"accounts/{c.address}/statement.csv")
    log("a quorum gives the payee", net.balance(c.address), "| status:", session().get(INDEXER + "status").text[76:])
    log(
        "statement:",
        statement.status_code,
        [line.split(",")[3] for line in statement.text.splitlines()[1:]] if statement.ok else statement.text,
    )
    log(*net.indexer.output().splitlines()[-3:])
    return ",6.00," not in statement.text and (statement.ok or os.environ.get("MODE") == "later")


main(test)
