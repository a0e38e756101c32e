"""One step of `test_mixed.py`, as a process that may be killed. It prints the wallet's answer."""

import json
import sys
from types import SimpleNamespace

from lantern_pay import Client, Network, Payment, Wallet, errors


def take(step):
    client = Client(Network(step.network), [step.gateway], indexers=[step.indexer], timeout=step.timeout)
    wallet, bill = Wallet(step.folder, client), step.bills[0]
    match step.verb:
        case "pay":
            wallet.pay(bill.recipient, bill.amount, id=bill.id)
        case "link":
            wallet.pay_link(bill.link)
        case "payout":
            wallet.pay_all([Payment(it.recipient, it.amount, id=it.id) for it in step.bills], in_order=True)
        case "cancel" if wallet.cancel(bill.id).cancelled:
            return "cancelled"
        case "finish":
            wallet.finish()
            return "done"
        case "thaw":
            wallet.thaw(after_lost_device=True)
            return "done"
    return "paid"


try:
    print(json.dumps({"said": take(json.loads(sys.argv[1], object_hook=lambda it: SimpleNamespace(**it)))}))
except errors.LanternError as error:
    print(json.dumps({"said": error.code, "signed": error.signed}))
