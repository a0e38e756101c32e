"""Holds every answer to the ledger, as quorum reads show it. Only "paid" and "cancelled" say anything.

Nothing here depends on time. A step that times out only says less.
"""

from dataclasses import dataclass, field

from mixed.wallets import Bill

# Each lane keeps a reserve and an opening's unit, and may keep markers and call-offs. No bill is as small.
UPKEEP = 100
LANE = 2**40


@dataclass(eq=False)
class Request:
    """Someone asked for a bill to be paid, while the lanes in `contested` were so. Its gateway saw it in `slots`."""

    bill: Bill
    contested: frozenset[int]
    slots: set[int] = field(default_factory=set)
    stands: bool = True


class Judge:
    def __init__(self, client):
        self.client = client
        self.bills, self.requests, self.called_paid, self.called_cancelled = [], [], set(), set()
        # How often each recipient has been paid. Only twins share one, and they have one amount too.
        self.times = {}
        # The lanes whose votes are split. Every quorum read shows that, since only three validators run.
        self.contested = set()

    def ask(self, bill):
        self.requests.append(Request(bill, frozenset(self.contested)))
        return self.requests[-1]

    def read(self):
        for bill, balance in zip(self.bills, self.client.balances([it.recipient for it in self.bills]), strict=True):
            times = self.times[bill.recipient] = balance.credited // bill.amount
            requests = [it for it in self.requests if it.bill.recipient == bill.recipient]
            called_paid = {it for it in self.called_paid if it.recipient == bill.recipient}
            assert requests or not times, f"{bill.id} was paid, and nobody asked for it"
            assert times <= len({it.bill for it in requests}), f"{bill.id} was paid twice"
            assert times <= len({it.bill for it in requests if it.stands}), f"{bill.id} was paid after it was cancelled"
            assert times >= len(called_paid) or balance.undecided, f"{bill.id} was called paid falsely"

    def hear_paid(self, bill):
        self.called_paid.add(bill)

    def hear_cancelled(self, bill, known):
        """It ends the requests that are `known` to the store that said so, and those that signed the same slots."""
        twins = {it.bill for it in self.requests if it.bill.recipient == bill.recipient} - {bill}
        assert self.times.get(bill.recipient, 0) <= len(twins), f"{bill.id} was called cancelled after it was paid"
        self.called_cancelled.add(bill)
        slots = {slot for it in known if it.bill == bill for slot in it.slots}
        for request in self.requests:
            if request.bill == bill and (request in known or set() < request.slots <= slots):
                request.stands = False

    def check_held(self, held, seen):
        """Any bill may have been signed blind, unless it is `seen` in a lane that was contested before it was asked."""
        blind = 0
        for recipient, amount in {(it.bill.recipient, it.bill.amount) for it in self.requests}:
            requests = [it for it in self.requests if it.bill.recipient == recipient]
            slots = {it["sequence"] for it in seen if it["recipient"] == recipient}
            if not any(slot // LANE in requests[0].contested for slot in slots):
                blind += amount * max(len(requests), len(slots))
        assert held <= blind + UPKEEP, f"{held} is held, and only {blind} was signed blind"
