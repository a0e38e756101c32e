"""One account, its devices, and the moves of which stories are made. The judge reads the ledger after each."""

import itertools
import json
import os
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager

from conftest import lantern
from mixed.wallets import Bill
from stories.faults import KEEPS, key_of, split
from stories.judge import LANE, Judge
from stories.signers import Keyring, Treasury, TypeScript, Wallet

from lantern_pay import address_of, generate_phrase

FUNDS = 10_000_000
SPLIT = "the votes are split"
# How many seconds a step may take before it says "not known yet", and how many one may take that must succeed.
PATIENCE, ENDLESS = int(os.environ.get("LANTERN_PATIENCE", 6)), 600


class World:
    """A word names each bill. `LARGE` is large, `order` has a reference and no id, and twins differ only in id."""

    def __init__(self, signer, folder, localnet, network, client, places):
        self.signer, self.folder, self.localnet, self.network, self.places = signer, folder, localnet, network, places
        self.phrase, self.client, self.judge = generate_phrase(), client, Judge(client)
        self.address = address_of(self.phrase)
        self.devices, self.bills, self.withheld, self.told = {}, {}, [], []
        self.payees = (address_of(self.phrase, account) for account in itertools.count(10))
        self.was_contested = False
        self.bill("planted")
        folder.mkdir()

    def device(self, name):
        """Nobody runs two treasuries on one key, so there a wallet stands in."""
        if name not in self.devices:
            is_wallet = name == "spare" or (self.signer is Treasury and name != "main")
            self.devices[name] = (Wallet if is_wallet else self.signer)(self, name)
        return self.devices[name]

    def bill(self, name, device=None):
        is_twin, is_order = name.startswith("twin"), name.startswith("order")
        if is_twin and self.signer is TypeScript:
            name = "twin"  # With no ids, the same reference is the same order.
        if self.signer is Treasury and device and device.name != "main":
            name, is_twin = f"{name}-by-hand", False  # A wallet knows nothing of a service's keys.
        if name not in self.bills:
            twins = [it for it in self.bills.values() if is_twin and it.id in ("twin1", "twin2")]
            recipient = twins[0].recipient if twins else next(self.payees)
            amount, reference = 90_000 if name.startswith("LARGE") else 1000, "c0" * 16 if is_twin or is_order else None
            id = f"link/{recipient}/{reference}/{amount}" if is_order else name
            self.bills[name] = Bill(id, recipient, amount, reference)
            self.judge.bills.append(self.bills[name])
        return self.bills[name]

    def sort_next_payees(self):
        """Of the next two new bills, the first gets the higher address, by which rivals are listed."""
        pair = sorted(itertools.islice(self.payees, 2), key=key_of, reverse=True)
        self.payees = itertools.chain(pair, self.payees)

    def tell(self, line):
        self.told.append(line)
        self.judge.read()

    def hear(self, device, bill, said):
        self.told.append(f"  {bill.id[:12]}: {said}")
        if said == "paid":
            self.judge.hear_paid(bill)
        elif said == "cancelled":
            self.judge.hear_cancelled(bill, device.known)

    @contextmanager
    def asking(self, names, on, fault, patience=PATIENCE, account=0):
        """Begins a call, and yields it once it has ended, or its gateway has failed it."""
        device = self.device(on)
        front, bills = device.front, [self.bill(name, device) for name in names.split()]
        self.told.append(f"{on}: pay {names}" + (f", while its gateway {fault}" if fault else ""))
        is_new = all(it.bill not in bills for it in self.judge.requests)
        requests = [self.judge.ask(bill) for bill in bills]
        for request in requests:
            # A treasury's cancellation is for good. To ask a wallet again is to ask anew.
            request.stands = not (isinstance(device, Treasury) and request.bill in self.judge.called_cancelled)
        device.known.update(requests)
        front.fault, seen = fault, len(front.seen)
        front.struck.clear()

        def note_slots():
            for request in requests:
                request.slots |= {
                    it["sequence"] for it in front.seen[seen:] if it["recipient"] == request.bill.recipient
                }

        with ThreadPoolExecutor(1) as pool:
            call = pool.submit(device.pay, bills, patience, is_new, account)
            while not call.done() and not front.struck.wait(0.05):
                pass
            note_slots()
            yield device, call
        note_slots()
        for bill, said in zip(bills, call.result(), strict=True):
            self.hear(device, bill, said)
        self.judge.read()

    def pay(self, names, on="main", fault=None, **options):
        """Asks for bills. A fault lasts until that device's next move, and ends each call that it strikes."""
        with self.asking(names, on, fault, **options) as (device, call):
            while not call.done():
                if device.front.struck.is_set():
                    device.front.struck.clear()
                    device.interrupt()
                wait([call], 0.05)
        return call.result()

    def must_pay(self, name, on="main"):
        """A signer that only ever said "not known yet" would pass every other check."""
        assert self.pay(name, on, patience=ENDLESS) == ["paid"], f"it could not pay {name}"

    @contextmanager
    def paying(self, name):
        """A call stays under way, with its payment kept, until the end of the block."""
        with self.asking(name, "main", KEEPS, patience=3 * PATIENCE) as (device, _):
            try:
                yield
            finally:
                device.front.fault = None

    def cancel(self, name, on="main", fault=KEEPS, in_place=False):
        if isinstance(self.device(on), Keyring) and not in_place:
            # Another copy cancels it, which must first be asked for the bill.
            self.lose("spare")
            self.pay(name, on := "spare", KEEPS)
        device = self.device(on)
        bill = self.bill(name, device)
        device.front.fault = fault
        self.told.append(f"{on}: cancel {name}, while its gateway {fault}")
        self.hear(device, bill, device.cancel(bill, PATIENCE))
        self.judge.read()

    def finish(self, on="main", fault=None):
        self.device(on).front.fault = fault
        self.tell(f"{on}: finish: {self.device(on).finish(2 if fault else PATIENCE)}")

    def back_up(self, on="main"):
        self.device(on).back_up()
        self.tell(f"{on}: back up")

    def go_back(self, on="main"):
        if self.device(on).backed_up is not None:
            self.device(on).go_back()
            self.tell(f"{on}: restore the backup")

    def lose(self, on="main"):
        self.device(on).lose()
        self.tell(f"{on}: lose the store")

    def plant(self, on="main", to_itself=False):
        """Someone with no key writes a transfer for the next slot into a store."""
        device, bill = self.device(on), self.bill("planted")
        self.finish(on)
        device.stop()
        recipient, amount = (self.address, FUNDS // 2) if to_itself else (bill.recipient, bill.amount)
        slot = dict(sender=self.address, sequence=self.client.balance(self.address).next_sequence)
        device.plant(slot | dict(recipient=recipient, amount=str(amount), reference=os.urandom(16).hex()))
        self.tell(f"{on}: a row is planted, which pays {'the account itself' if to_itself else 'a stranger'}")

    def kept(self):
        return [it for device in self.devices.values() for it in device.front.kept]

    def last_of_the_run(self):
        """A treasury signs a batch in an order of its own."""
        kept = [it["transfer"] for it in self.device("main").front.kept]
        last = max(kept, key=lambda it: it["sequence"])["recipient"] if len(kept) > 1 else None
        return "a" if last == self.bill("a").recipient and self.signer is Treasury else "b"

    def contest(self, leader="main"):
        """Two kept transfers for the next slot split the votes. The liar withholds the receipt of the leader's."""
        for device in self.devices.values():
            device.stop()
        slot = self.client.balance(self.address).next_sequence
        rivals = [it for it in self.device(leader).front.kept + self.kept() if it["transfer"]["sequence"] == slot]
        others = [it for it in rivals if it["transfer"] != rivals[0]["transfer"]]
        receipt = others and split(self.localnet, self.network, rivals[0], others[0])
        if receipt:
            self.withheld.append(receipt)
            self.judge.contested.add(slot // LANE)
        self.was_contested |= bool(others)
        self.tell(SPLIT if receipt else "the votes could not be split")

    def send(self, path, value):
        """An outcome that is still open after a moment is seen by a later read."""
        self.device("main").front.post(path, json.dumps(value), PATIENCE / 3)

    def win(self):
        self.check_held()
        self.judge.contested.clear()
        while self.withheld:
            self.send("/v1/receipts", self.withheld.pop())
            self.tell("the withheld receipt is delivered")

    def release(self):
        """The gateways send all that they have kept, however late."""
        for signed in sorted(self.kept(), key=lambda it: it["transfer"]["sequence"]):
            self.send("/v1/transfers", signed)
        self.tell("the kept transfers are sent")

    def check_held(self):
        options = "--network", self.places.genesis, "--gateway", self.places.gateway, "--timeout", str(ENDLESS)
        held = int(lantern("balance", self.address, *options).get("held", 0))
        self.judge.check_held(held, [it for device in self.devices.values() for it in device.front.seen])

    def end(self):
        """All that was ever signed gets its chance."""
        self.release()
        for name in list(self.devices):
            self.finish(name)
            self.devices[name].stop()
        if self.was_contested:
            self.lose("spare")
            self.device("spare").front.fault = None
            self.tell(f"spare: thaw: {self.device('spare').take('thaw', self.judge.bills, PATIENCE)}")
            self.win()
            self.release()

    def close(self):
        for device in self.devices.values():
            device.stop()
            device.front.shutdown()
            device.front.server_close()
