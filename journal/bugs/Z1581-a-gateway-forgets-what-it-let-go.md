# Z1581: A gateway that restarts, or lets many transfers go, forgets one that is locked

> 2027-01-09, `d4ce3c25`. Rank 2. **Partly fixed.**

## How it showed

The model that fixed [E2](E2-retry-frees-a-locked-slot.md) noted it. A gateway restarts during an outage, or lets go of 65,536 more transfers. It then forwards another device's rival of one that some validators have locked, and the votes can split.

## The cause

What a gateway has let go is only in its memory, which is bounded.

## The fix

A validator denies no receipt for a slot that it has locked. So a gateway that has forgotten is [wary](../../crates/gateway-rules/src/pool/doubts.rs): it looks up each sender's first slot, and forwards the transfer only once a quorum has denied the receipt.
Otherwise the holders finish theirs, and the rival gets `conflict`. No liar can hold a payment up by that, unless its vote is needed anyway. It ends once a quorum has shown no locks, or has voted for 10 s.

**What is left.** Holders that need longer to finish. Senders beyond 1,024 at once. Validators of `619b9194`, which deny such a receipt. And a lock that a quorum lacks, whose holders then race the rival, as a second gateway would.
The wait cannot be endless, since a lookup does not show whether the lock is on the very transfer that waits.

| Option | Why not |
|---|---|
| A log on disk | It needs a sync before every batch, and a disk, which a gateway does not have by default. |
| Ask each validator for the sender's locks | A liar could show one that was refused, and so keep the slot from a `cancel`. |
| Fetch all open locks at a start | It needs a new request, and a signature check for each lock of each validator, just as a backlog drains. |

## What it cost

On a busy network, a gateway's payments take [one more round trip](../decisions/overload.md#a-new-gateway) in its first 10 s, and 100 ms more beside a silent validator. One that was in flight at its restart waits for validators to finish it.

## Tests

In `gateway-rules/tests/gateway/rivals.rs`, `a_restart_does_not_free_the_slot` and `a_memory_that_overflows…` pass. `a_restart_does_not_free_a_slot_that_its_holders_cannot_finish` is expected to fail.

[One proof](../decisions/held-money.md) now covers the held money, for any ledger with one round of votes. A second reader, which is a model, [refused it for this bug](../runs/checking-the-proofs-again.md#refused).
