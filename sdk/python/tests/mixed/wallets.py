"""Has the command, Python or TypeScript take a step, and puts their answers in the same words."""

import json
import os
import re
import subprocess
import sys
from dataclasses import asdict, dataclass
from pathlib import Path


@dataclass(frozen=True)
class Bill:
    """Something to pay once. Each has a recipient of its own, whose balance says how often it was paid."""

    id: str
    recipient: str
    amount: int
    reference: str | None = None
    link: str | None = None

    @property
    def price(self):
        return f"{self.amount // 100}.{self.amount % 100:02}"


@dataclass(frozen=True)
class Step:
    verb: str
    bills: list[Bill]
    folder: Path
    phrase: str
    network: Path
    gateway: str
    indexer: str
    timeout: int
    not_paid_before: bool = False
    account: int = 0


def run(command, step, on_start):
    """A process's exit code, and the JSON that it printed, as one object. One that crashes fails the test."""
    command = [str(it) for it in command]
    with subprocess.Popen(command, cwd=step.folder.parent, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        on_start(process)
        output, log = process.communicate()
    if process.returncode == -9:
        return -9, {"said": "killed", "code": "killed"}
    assert output, log.decode()
    return process.returncode, {name: it for line in output.splitlines() for name, it in json.loads(line).items()}


def in_python(step, on_start, script=Path(__file__).parent / "step.py"):
    return run([sys.executable, script, json.dumps(asdict(step), default=str)], step, on_start)[1]


def in_typescript(step, on_start):
    script = os.environ["LANTERN_TYPESCRIPT_STEP"]
    answer = run(["node", script, json.dumps(asdict(step), default=str)], step, on_start)[1]
    return send(step, on_start, answer["code"].encode()) if answer["said"] == "signed" else answer


def lantern(step, on_start, *arguments):
    if arguments[0] != "sign":
        arguments += ("--gateway", step.gateway, "--indexer", step.indexer, "--timeout", step.timeout)
    return run([os.environ["LANTERN"], *arguments, "--network", step.network, "--json"], step, on_start)


def send(step, on_start, signed):
    """Sends a signed transfer, as a till does. A failure says nothing of its bill."""
    (step.folder.parent / "scanned").write_bytes(signed)
    return {"said": "paid" if lantern(step, on_start, "finish", "scanned")[0] == 0 else "signed"}


def sign(step, on_start):
    bill, payer = step.bills[0], json.loads((step.folder / "key.json").read_text())["address"]
    draft = ["draft", bill.recipient, bill.price, "--reference", bill.reference, "--from", payer]
    for command in (draft, ["sign", "draft.json", "--yes", "--wallet", step.folder]):
        status, printed = lantern(step, on_start, *command)
        if status != 0:
            return {"said": printed.get("code", "failed"), "signed": status == -9}
    return send(step, on_start, json.dumps(printed).encode())


def in_the_command(step, on_start):
    bill = step.bills[0]
    match step.verb:
        case "sign":
            return sign(step, on_start)
        case "pay":
            command, success = ["pay", bill.recipient, bill.price], "paid"
            # An order's id is made from its reference.
            command += [] if bill.id.startswith("link/") else ["--id", bill.id]
            command += ["--reference", bill.reference] if bill.reference else []
            command += ["--not-paid-before"] if step.not_paid_before else []
        case "link":
            command, success = ["pay", bill.link], "paid"
        case "payout":
            rows = "".join(f"{it.recipient},{it.price}\n" for it in step.bills)
            (step.folder.parent / "wages.csv").write_text(f"address,amount\n{rows}")
            command, success = ["payout", "wages.csv", "--id", bill.id.split("/")[1]], "paid"
        case "cancel":
            command, success = ["cancel", "--id", bill.id], "cancelled"
        case "finish":
            command, success = ["finish"], "done"
        case "thaw":
            command, success = ["thaw", "--lost-device"], "done"
    status, printed = lantern(step, on_start, *command, "--wallet", step.folder)
    if printed.get("cancelled") is False:
        return {"said": "paid"}
    lists = re.findall(r"rows (\[.*?\]) were not paid", printed.get("error", ""))
    unpaid = [row for rows in lists for row in json.loads(rows)]
    return {"said": success if status == 0 else printed.get("code") or "failed"} | (
        {"unpaid": unpaid} if unpaid else {}
    )
