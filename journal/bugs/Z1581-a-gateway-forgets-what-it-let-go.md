# Z1581: A gateway that restarts, or lets many transfers go, forgets one that is locked

> 2027-01-09, `d4ce3c25`. Rank 2. **Partly fixed.**

## How it showed

The model that fixed [E2](E2-retry-frees-a-locked-slot.md) noted it. A gateway restarts during an outage, or lets go of 65,536 more transfers. It then forwards another device's rival of one that some validators have locked, and the votes can split.

## The cause

What a gateway has let go is only in its memory, which is bounded.

## The fix

A validator denies no receipt for a slot that it has locked. So a gateway that has forgotten is [wary](../../crates/gateway-rules/src/pool/doubts.rs): it looks up each sender's first slot, and forwards the transfer only once a quorum has denied the receipt.
Otherwise the holders finish theirs, and the rival gets `conflict`. No liar can hold a payment up by that, unless its vote is needed anyway. It ends once a quorum has shown no locks, or has voted for 10 s.

**What that left.** Holders that need longer to finish. Senders beyond 1,024 at once. Validators of `619b9194`, which deny such a receipt. And a lock that a quorum lacks, whose holders then race the rival, as a second gateway would.
The wait could not be endless, since a lookup does not show whether the lock is on the very transfer that waits.

| Option | Why not |
|---|---|
| A log on disk | It needs a sync before every batch, and a disk, which a gateway does not have by default. |
| Ask each validator for the sender's locks | A liar could show one that was refused, and so keep the slot from a `cancel`. |
| Fetch all open locks at a start | It needs a new request, and a signature check for each lock of each validator, just as a backlog drains. |

## What it cost

On a busy network, a gateway's payments take [one more round trip](../decisions/overload.md#a-new-gateway) in its first 10 s, and 100 ms more beside a silent validator. One that was in flight at its restart waits for validators to finish it.

## Tests

In `gateway-rules/tests/gateway/rivals.rs`, `a_restart_does_not_free_the_slot` and `a_memory_that_overflows…` pass. The later ones are [below](#asking-what-is-locked).

[One proof](../decisions/held-money.md) now covers the held money, for any ledger with one round of votes. A second reader, which is a model, [refused it for this bug](../runs/checking-the-proofs-again.md#refused).

## Asking what is locked

On 2027-01-10 the limit of 10 s was taken off the wait. No message changed, so validators of 0.3.0 answer as any do.

- **A sender that is held back stays so** when the spell ends. Only evidence frees it.
- **After a second, the gateway [asks](../../crates/gateway-rules/src/pool/inquiries.rs) every validator for that sender's locks.** A transfer goes once a quorum has shown no *other* in its slot. So the very transfer that is locked goes then, and no longer waits for the holders.
- **A rival that was shown a lock is remembered as in doubt,** so a wallet that gets `pending` and sends it again is held again.
- **The spell's 10 s do not run while more than `f` say that they are cut off from their peers with locks.**

The option that lost above believed one validator's lock. Here a shown lock only withholds that validator's assent. A transfer that waits has no quorum without an objector or a silent one, so a liar holds up no payment or cancel unless its vote is needed anyway. All that it can add is one lookup. No second reader has checked this.

| Option | Verdict |
|---|---|
| Count "I hold the same" as a denial of the slot | Unsound. A denial frees the later slots too, and one of those may hold a rival. So each transfer is freed by itself |
| Put the lock in the reply to a lookup | It needs a new version of the wire, and shows one slot of a run |
| Never end the spell on a busy network | Every payment would take one more round trip, for ever |
| Let any one stranded validator prolong the spell | One liar could then impose that cost. And a quorum denies the locks of `f` anyway |

**The cost.** Nothing is added to a payment that is not held back for a second. At most 32 senders are asked about at once, each at most once in 3 s. A rival of a lock that nobody can finish gets `pending` for as long as that lasts, where it used to split the votes. A gateway that starts while over `f` are stranded keeps its extra round trip until they are not. None of this was timed on real processes.

**What is left.** A rival that first comes after the spell, while holders that have their peers are still slow: no status says how old a validator's locks are. Senders beyond 1,024 at once. And a lock that only `f` hold.

`a_restart_does_not_free_a_slot_that_its_holders_cannot_finish` was expected to fail, and now passes unchanged. The four tests after it cover retries, stranded holders, a rival later in the run, and a liar. `a_late_rival_waits_for_holders_that_are_only_slow` is expected to fail. No test has a later lane.

**A second reader,** a model, accepted the inquiries, with flaws that it only read. Their 32 places are not shared fairly, and an answer after 3 s is dropped, so a locked transfer can wait 30 s. In a later lane, holders of the very transfer can count as opposing it, and a list that is cut short can hide a rival.
