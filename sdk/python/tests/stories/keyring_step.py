"""One step of a keyring, as a process that may be killed. It prints the keyring's answer."""

import json
import sys
from types import SimpleNamespace

from lantern_pay import Client, Keyring, Network, errors


def take(step):
    client = Client(Network(step.network), [step.gateway], indexers=[step.indexer], timeout=step.timeout)
    with Keyring(step.folder, client, progress=lambda *_: None) as keyring:
        keyring.open_accounts(2)
        if step.verb == "finish":
            keyring.finish()
            return "done"
        if step.verb == "cancel":
            return "cancelled" if keyring.cancel(step.bills[0].id).cancelled else "paid"
        payer, bill = keyring.not_paid_before() if step.not_paid_before else keyring, step.bills[0]
        payer.pay(step.account, bill.recipient, bill.amount, id=bill.id, reference=bill.reference)
        return "paid"


try:
    print(json.dumps({"said": take(json.loads(sys.argv[1], object_hook=lambda it: SimpleNamespace(**it)))}))
except errors.LanternError as error:
    print(json.dumps({"said": error.code}))
