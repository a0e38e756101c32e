"""One thin driver for each signer. An instance is one device: a folder, and the gateway that it uses."""

import json
import shutil
import sqlite3
import subprocess
import time
from contextlib import closing, suppress
from dataclasses import replace
from functools import partial
from os import environ
from pathlib import Path

from conftest import lantern, new_address
from mixed.wallets import Step, in_python, in_the_command, in_typescript
from stories.faults import DEAD, Front, bytes_of

from lantern_pay import Merchant, Withdrawal, create_wallet, errors


def copy(source, target):
    shutil.rmtree(target, ignore_errors=True)
    shutil.copytree(source, target)


class Wallet:
    """The Rust wallet, as the `lantern` command. Each step is a process."""

    sdk = staticmethod(in_the_command)
    outbox, row = "outbox-*.sqlite", "sent (sequence, signed) VALUES (?, ?)"

    def __init__(self, world, name):
        self.world, self.name, self.folder = world, name, world.folder / name
        self.front, self.process = Front(world.places.gateway), None
        # The requests that this folder has heard of, and those that its backup has.
        self.known, self.backed_up = set(), None
        create_wallet(self.folder, world.phrase, passphrase=None)

    def take(self, verb, bills, patience, **options):
        world, timeout = self.world, 1 if self.front.fault == DEAD else patience
        places = world.places.genesis, self.front.url, world.places.indexer
        step = Step(verb, bills, self.folder, world.phrase, *places, timeout, **options)
        return self.sdk(step, lambda process: setattr(self, "process", process))["said"]

    def pay(self, bills, patience, is_new, account):
        """Only a bill that no device was ever asked for is vouched for."""
        pay = partial(self.take, "pay", patience=patience, account=account)
        answers = []
        for bill in bills:
            said = pay([bill])
            answers.append(pay([bill], not_paid_before=True) if said == "unsure" and is_new else said)
        return answers

    def cancel(self, bill, patience):
        return self.take("cancel", [bill], patience)

    def finish(self, patience):
        return self.take("finish", [self.world.judge.bills[0]], patience)

    def interrupt(self):
        """Ends the call that is under way, whose gateway has just failed it."""
        self.stop()

    def stop(self):
        if self.process:
            self.process.kill()

    def back_up(self):
        self.backed_up = set(self.known)
        copy(self.folder, f"{self.folder}-backup")

    def go_back(self):
        self.known = set(self.backed_up)
        copy(f"{self.folder}-backup", self.folder)

    def lose(self):
        self.known = set()
        shutil.rmtree(self.folder)
        create_wallet(self.folder, self.world.phrase, passphrase=None)

    def plant(self, transfer):
        """Writes a transfer into the store, as anyone could who has no key."""
        for file in self.folder.glob(self.outbox):
            with closing(sqlite3.connect(file)) as outbox, outbox:
                values = transfer["sequence"], bytes_of(transfer) + bytes(64)
                outbox.execute(f"INSERT OR IGNORE INTO {self.row}", values)


class Keyring(Wallet):
    sdk = staticmethod(partial(in_python, script=Path(__file__).parent / "keyring_step.py"))
    outbox, row = "keyring-*-outbox.sqlite", "sent (account, sequence, signed) VALUES (0, ?, ?)"


class TypeScript(Wallet):
    """It has no ids, so a reference names each bill."""

    sdk = staticmethod(in_typescript)

    def take(self, verb, bills, patience, **options):
        bills = [replace(it, reference=it.reference or it.id.encode().hex().zfill(32)) for it in bills]
        return super().take(verb, bills, patience, **options)

    def plant(self, transfer):
        folder = self.folder / "typescript" / self.world.network.id / transfer["sender"] / "transfers"
        folder.mkdir(parents=True, exist_ok=True)
        with suppress(FileExistsError), (folder / f"{transfer['sequence']}.json").open("x") as file:
            json.dump(transfer, file)


class Treasury(Wallet):
    """A merchant service, with an operator who retires what is lost, and resumes whenever it halts."""

    outbox = "hot/outbox-*.sqlite"

    def __init__(self, world, name):
        super().__init__(world, name)
        self.folder.rename(world.folder / "hot")
        (self.folder / "witnesses").mkdir(parents=True)
        (world.folder / "hot").rename(self.folder / "hot")
        network, listen = shutil.copytree(world.places.genesis, self.folder / "network"), new_address()
        peers = f'validators = []\ngateways = ["{self.front.url}"]\nindexers = ["{world.places.indexer}"]\n'
        (network / "peers.toml").write_text(peers)
        options = f"--name Harbor --wallet hot --network network --timeout 300 --listen {listen}".split()
        self.api = Merchant(f"http://{listen}", lantern("merchant", "init", *options, cwd=self.folder)["api_key"])
        settings = self.folder / "merchant.toml"
        settings.write_text(f'witnesses = "{self.folder}/witnesses"\n{settings.read_text()}')
        self.ids = {}

    def persist(self, patience, attempt):
        """The first answer of `attempt`, which is repeated while the service is tended."""
        if not self.process:
            with (self.folder / "log").open("a") as log:
                self.process = subprocess.Popen([environ["LANTERN"], "merchant"], cwd=self.folder, stderr=log)
        deadline = time.monotonic() + (1 if self.front.fault == DEAD else patience)
        while time.monotonic() < deadline:
            assert self.process.poll() is None, (self.folder / "log").read_text()[-2000:]
            with suppress(errors.MerchantError):
                if answer := attempt(self.tend()):
                    return answer
            time.sleep(0.1)
        return None

    def tend(self):
        treasury = self.api.request("GET", "treasury")
        for instance in treasury["instances"]:
            if treasury["state"] == "awaiting_instances" and not instance["checked_in"]:
                self.api.request("POST", f"treasury/instances/{instance['id']}/retire")
        if treasury["state"] == "halted":
            self.api.request("POST", "treasury/resume")
        return treasury["state"] == "signing"

    def pay(self, bills, patience, is_new, account):
        rows = [Withdrawal(it.recipient, it.amount, key=it.id, reference=it.reference) for it in bills]

        def attempt(is_signing):
            answers = self.api.withdraw(rows)
            self.ids |= {bill: it.id for bill, it in zip(bills, answers, strict=True) if hasattr(it, "id")}
            said[:] = [self.word_for(it.status) if hasattr(it, "status") else it.code for it in answers]
            sent = {it["recipient"] for it in self.front.seen[seen:]}
            return set(said) <= {"paid", "cancelled"} or (self.front.fault and sent >= {it.recipient for it in bills})

        said, seen = ["unanswered"] * len(bills), len(self.front.seen)
        self.persist(patience, attempt)
        return said

    def cancel(self, bill, patience):
        def attempt(is_signing):
            if (status := self.api.payout(self.ids[bill]).status) in ("signed", "confirmed"):
                return self.word_for(status)
            status = self.api.request("POST", f"payouts/{self.ids[bill]}/cancel")["status"]
            return status if status == "cancelled" else None

        return (bill in self.ids and self.persist(patience, attempt)) or "unanswered"

    def finish(self, patience):
        return "done" if self.persist(patience, lambda is_signing: is_signing and not self.api.pending()) else "pending"

    @staticmethod
    def word_for(status):
        return "paid" if status == "confirmed" else status

    def interrupt(self):
        """The service runs on. Its caller gives up by itself, once the gateway has failed the whole run."""

    def stop(self):
        if self.process:
            self.process.kill()
            self.process.wait()
            self.process = None

    def back_up(self):
        self.backed_up = set()
        (self.folder / "backup").unlink(missing_ok=True)
        if (self.folder / "merchant.db").exists():
            with closing(sqlite3.connect(self.folder / "merchant.db", timeout=300)) as books:
                books.execute("VACUUM INTO ?", [str(self.folder / "backup")])

    def go_back(self):
        """The books go back. It answers for all that it was ever asked, whatever it has lost."""
        self.stop()
        for file in self.folder.glob("merchant.db*"):
            file.unlink()
        if (self.folder / "backup").exists():
            shutil.copy(self.folder / "backup", self.folder / "merchant.db")

    def lose(self):
        """The send log is lost too, as on a new machine."""
        self.go_back()
        for path in [*(self.folder / "hot").iterdir(), *(self.folder / "witnesses").iterdir()]:
            if path.is_dir():
                shutil.rmtree(path)
            elif path.name != "key.json":
                path.unlink()


SIGNERS = {"wallet": Wallet, "keyring": Keyring, "typescript": TypeScript, "treasury": Treasury}
