"""One account on two devices, through the command, Python and TypeScript, in an order that a seed chooses.

Every answer is held to the ledger, as quorum reads show it, from then until the end:

- No bill is ever paid twice.
- After "paid", it is paid.
- "Cancelled" and "not paid" are never said of a bill that was paid.
- A bill is paid only while some request for it stands. Those two answers end all the requests that the folder knows.

None of that depends on time. A step that times out only says less. Set LANTERN_SEEDS to FIRST-LAST to play others.
"""

import os
import random
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from mixed.gateway import Gateway
from mixed.wallets import Bill, Step, in_python, in_the_command, in_typescript, send

from lantern_pay import address_of, create_wallet, generate_phrase

STEPS = 48
# A slow machine leaves out the steps that would begin after this many seconds.
MIXING_TIME = 75
FAULTS = [(), (), (), ("keep",), ("keep",), ("keep", "kill"), ("pass",), ("pass", "kill")]
NOT_PAID = {"cancelled", "beaten", "void"}
RUST = [in_the_command, in_python]


class Judge:
    """A request is a step's number, the store that it used, and a bill."""

    def __init__(self, client):
        self.client = client
        self.bills, self.paid, self.standing = [], set(), set()

    def read(self):
        balances = self.client.balances([bill.recipient for bill in self.bills])
        for bill, balance in zip(self.bills, balances, strict=True):
            assert balance.credited in (0, bill.amount), f"{bill.id} was paid twice"
            if balance.credited and bill not in self.paid:
                assert any(bill == it for *_, it in self.standing), f"{bill.id} was paid after it was called unpaid"
                self.paid.add(bill)

    def hear(self, step, answer, known):
        """`known` are the requests of which the store that answered has heard."""
        unpaid = {step.bills[row - 1] for row in answer.get("unpaid", [])}
        if answer["said"] in NOT_PAID and step.verb in ("pay", "link", "cancel"):
            unpaid = set(step.bills)
        assert not unpaid & self.paid, "it called a bill unpaid that was paid"
        self.standing -= {request for request in known if request[-1] in unpaid}
        self.read()
        assert answer["said"] != "paid" or self.paid.issuperset(step.bills), "it called a bill paid that was not"


class Account:
    def __init__(self, seed, folder, client, places):
        self.random, self.folder, self.places = random.Random(seed), folder, places
        self.phrase, self.gateway, self.judge = generate_phrase(), Gateway(places.gateway), Judge(client)
        self.jobs, self.story, self.requests = [], [], {}
        for device in ("phone", "laptop"):
            self.address = self.restore(device)
            self.copy(device, f"{device}-backup")

    def restore(self, device):
        self.story.append(f"restore {device} from the phrase")
        self.requests[device] = set()
        shutil.rmtree(self.folder / device, ignore_errors=True)
        return create_wallet(self.folder / device, self.phrase, passphrase=None)

    def copy(self, source, target):
        self.story.append(f"copy {source} to {target}")
        self.requests[target] = set(self.requests[source])
        shutil.rmtree(self.folder / target, ignore_errors=True)
        shutil.copytree(self.folder / source, self.folder / target)

    def add_job(self):
        verb, number = self.random.choice(["pay", "link", "link", "payout"]), len(self.jobs) + 1
        bills = []
        for row in range(1, 4 if verb == "payout" else 2):
            recipient, amount = address_of(self.phrase, 4 * number + row), self.random.choice([1000, 2000])
            bill = Bill(f"{verb}/{number}/{row}", recipient, amount)
            if verb == "link":
                reference = f"{number:032x}"
                link = f"lantern:{recipient}?amount={bill.price}&reference={reference}"
                bill = Bill(f"link/{recipient}/{reference}/{amount}", recipient, amount, reference, link)
            bills.append(bill)
        self.jobs.append((verb, bills))
        self.judge.bills += bills

    def step(self, device, verb, bills, fault=(), timeout=6):
        gateway = self.gateway.url if fault else self.places.gateway
        folder, places = self.folder / device, self.places
        return Step(verb, bills, folder, self.phrase, places.genesis, gateway, places.indexer, timeout)

    def take(self, sdk, device, verb, bills, fault=(), timeout=6):
        step, store = self.step(device, verb, bills, fault, timeout), "Rust" if sdk in RUST else "TypeScript"
        self.gateway.fault, self.gateway.sender = fault, None
        answer = sdk(step, lambda process: setattr(self.gateway, "sender", process))
        numbers = [self.judge.bills.index(bill) for bill in bills]
        self.story.append(f"{device}: {verb} {numbers} {sdk.__name__} {' and '.join(fault)}: {answer}")

        if verb in ("pay", "link", "payout", "sign") and answer.get("signed", True):
            made = {(len(self.story), store, bill) for bill in bills}
            self.requests[device] |= made
            self.judge.standing |= made
        self.judge.hear(step, answer, {it for it in self.requests[device] if it[1] == store})
        return answer

    def release(self):
        """The gateway sends the last transfer that it kept, however late."""
        if self.gateway.kept:
            answer = send(self.step("phone", "finish", [], timeout=2), lambda _: None, self.gateway.kept.pop())
            self.story.append(f"a kept transfer is sent: {answer}")
            self.judge.read()

    def mix(self):
        choose, deadline, drafted = self.random.choice, time.monotonic() + MIXING_TIME, set()
        interrupted = []
        for number in range(STEPS):
            if number % 4 == 0:
                self.add_job()
            if time.monotonic() > deadline:
                break
            device, (verb, bills) = choose(["phone", "laptop"]), choose(self.jobs[-2:])
            sdk = choose([*RUST, in_typescript] if verb == "link" else RUST)
            weights = dict(pay=12, sign=3, cancel=6, finish=2, thaw=1, release=1, back_up=2, go_back=1, restore=1)
            match self.random.choices(list(weights), list(weights.values()))[0]:
                case "cancel" if interrupted:
                    sdk, device, bills = choose(interrupted[-3:])
                    self.take(sdk, device, "cancel", [choose(bills)], choose([(), (), choose(FAULTS)]))
                case "finish" | "thaw" as chore:
                    self.take(sdk, device, chore, bills)
                case "release":
                    self.release()
                case "back_up":
                    self.copy(device, f"{device}-backup")
                case "go_back":
                    self.copy(f"{device}-backup", device)
                case "restore":
                    self.restore(device)
                case action:
                    # A draft has no id, so a second one asks for a second payment.
                    if action == "sign" and verb == "link" and bills[0] not in drafted:
                        verb, sdk = "sign", choose([in_the_command, in_typescript])
                        drafted.add(bills[0])
                    fault = choose(FAULTS)
                    self.take(sdk, device, verb, bills, fault)
                    interrupted += [(sdk, device, bills)] if fault else []

    def end(self):
        """All that was ever signed gets its chance. Then a new folder pays what is left."""
        for device in list(self.requests):
            for sdk in (in_the_command, in_typescript):
                self.take(sdk, device, "finish", self.judge.bills[:1])
        self.restore("new")
        for verb, bills in self.jobs:
            said = self.take(in_the_command, "new", verb, bills, timeout=300)["said"]
            assert said == "paid", "a new folder could not pay"

    def play(self):
        try:
            self.mix()
            self.end()
        except AssertionError as error:
            return "\n".join([f"{self.folder.name}:", *self.story, str(error)])
        finally:
            self.gateway.shutdown()
            self.gateway.server_close()
            print(self.folder.name, *self.story, sep="\n")


def test_every_answer_of_every_wallet_holds_in_the_final_ledger(tmp_path, client, faucet, places):
    first, last = map(int, os.environ.get("LANTERN_SEEDS", "1-8").split("-"))
    accounts = [Account(seed, tmp_path / f"seed-{seed}", client, places) for seed in range(first, last + 1)]
    for account in accounts:
        faucet.pay(account.address, 100_000, id=account.address)
    with ThreadPoolExecutor(8) as pool:
        failures = [story for story in pool.map(Account.play, accounts) if story]
    if failures:
        raise AssertionError("\n\n".join(failures))
