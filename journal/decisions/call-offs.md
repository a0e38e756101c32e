# Call-offs

> 2027-01-10, `4a23b96b`. **Holds.**

## The problem

A payout that was called `cancelled` could be sent, once every record of the service had gone back ([Z50](../bugs/Z50-snapshot-of-the-whole-machine.md), [Z118](../bugs/Z118-a-log-that-was-used-elsewhere.md), [U7](../bugs/U7-every-record-goes-back-together.md)).
Three tests showed it. A [second reader](../runs/checking-the-proofs-again.md) had refused the proof that this was a limit: nothing obliges the service to answer while no validator is in reach.

## The options

| Design | Why it was not taken |
|---|---|
| Wait for any later transfer | A service that has gone back signs that same transfer itself, takes the receipt for its own, and goes on to the payout. |
| Wait for a filler, as the reader sketched | The same: every instance signs the same bytes for a slot's filler. With a random reference it would halt, but not know *which* payout was cancelled. The operator's next resumption would send it. |
| A read between signing and sending | One more round for every run. And a snapshot of memory repeats its nonces, so a gateway can replay that read too. |
| 4,096 fillers for each cancellation | It closes the [last case](../bugs/Z50-snapshot-of-the-whole-machine.md#what-is-left), with no trust in a read. But it takes 256 rounds at the least depth, and 8,192 rows in the books. |
| One unit to itself, with the payout's id as its reference | The books already cancel a payout whose id is paid on other terms. But books that lack the payout would list the unit under that id, as `confirmed`. |
| **One unit to itself, whose reference is the id's complement** | Taken. |

## The design

The call-off is an ordinary payout of the kind `upkeep`, so it needs no new rule for slots, plans, proofs, funds or logs. One function, which every write of payouts ends with, keeps each pair in step (`books/call_offs.rs`):

- A payout that is `cancelling` has a call-off that is pending or confirmed.
- A payout that could be signed, and has a call-off, is `cancelling`.
- It is `cancelled` once the books have passed that call-off's slot.

So the ledger holds the cancellation itself, and not only a sign that something was lost. A service that has nothing left but its key cancels the request when that is repeated.

**A wrong guess.** The first rule was "once the call-off is confirmed". But receipts come out of order, and another copy may have paid the payout in the slot before.

**The answer is an error.** A 202 with the new status was the first choice. But 0.2.0's OpenAPI file says that success means cancelled, and a program that checks only for success would give the money back too soon. So it is 503 `cancelling`, which such a program repeats.
The request waits up to 5 s first, so in ordinary running nobody sees it.

## What it costs

- A cancellation takes a read and a transfer, which was 0.13 s among four validators on loopback. It waits behind any backlog of payouts.
- It stays `cancelling` in an outage, in a halt, and while the account has not one unit to spend. Its amount cannot be refunded again, or kept, meanwhile.
- Each leaves two lines of one unit in the statement.
- Each write that takes a new payout has one more lookup by id.
- The books are version 7, so instances upgrade together.

## The tests

Older tests cancelled a payout, took every record back, and expected a halt. Once the ledger has the call-off they would halt for that, even with their own rule broken. So they now keep the call-off from being signed, and play just what they did.

**A hang that was not reproduced.** The random stories had once hung at their end on PostgreSQL. On the code from before this change they passed 32 runs, and over 45 more with six at once on one core. Their wait now prints the record that it last saw.
Call-offs then made them hang every time, for a fault of the mock: its feed left out a payment to oneself that came in a run with others. A proof that is planned and then left behind could join such a run too, and only PostgreSQL has plans.
So that may have been the cause. But it hangs in another wait than the one that was reported, so this is a guess.
