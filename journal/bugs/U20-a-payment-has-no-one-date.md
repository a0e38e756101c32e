# U20: A payment can be backdated by a minute, and can have two dates

> 2027-01-09, `619b9194`. Rank 2. **Fixed** by default, and otherwise [a limit](#the-proof).

**Found by** a model, as a tester of `619b9194`, among the limits that the documents admitted.

**How it shows.** A payer that is its own gateway dates its batch up to a minute back, and so joins a period that has been given out. A transfer that is certified twice has two dates, and two indexers may keep different ones.

**Why no fix is possible.** A validator cannot tell a backdated batch from one that was slow to arrive, and must vote for the second. And whoever finishes a transfer cannot know whether a first certificate exists, since only its gateway may have that.
A new batch needs a new date, or a recovered validator's fence would refuse it. One date for all would need consensus.

**The fix, for a shop.** Its statement is now [dated by when it recorded each line](../decisions/statements-that-do-not-change.md), unless `dated=made` is asked for. That was Z3309.

**What is left.** Receipts' dates are as before, and so are `dated=made` and indexers' statements. A date that the payer signed would give each payment one date, but a payer could then choose any past day, so a period would still never be final by it.

**Tests.** `a_backdated_payment_changes_no_period_that_has_ended` and `no_change_of_the_opening_balance_changes_a_period_that_has_ended`, in [`periods.rs`](../../crates/merchant/tests/service/periods.rs). `…_by_its_receipts_dates` is expected to fail.

A model that [checked the proof](../runs/checking-the-proofs.md) left this open, since the minute is our choice, and one date needs no consensus if the payer signs it in the transfer.

## The proof

The objection was that the minute, and the second date, are our choices. They are. But no other choice makes such a period final, so all that a right answer can do is not to claim that. `dated=made` and indexers do not, and the shop's default does not date by receipts.

**Claim.** Let a transfer's date be fixed by the time it is certified: by its payer's signature, its batch, its votes, or anything else in its receipt. No service can always give, in finite time, a list of just the certified payments that are dated in a past period.

**Proof.** Take honest validators A, B and C, and a liar. On day 1 a payer signs P, to the shop, and a rival for the same slot. A and B vote for P, and C for the rival.
In run 1 the liar votes for P too, and tells only the payer, who then has a receipt of day 1. In run 2 it never votes for P, so P is never certified. The liar and the payer say nothing more, so the runs look the same to everybody else, for as long as the payer likes.
A list of day 1 that has P is false in run 2. One that lacks it is false in run 1, and must change when the payer shows its receipt. To wait is to wait for ever in run 2, so any stranger could keep that day from every statement.

That uses only `3f + 1` validators, one round of votes and a final certificate, as [J21](J21-split-vote-read.md) does. It holds with no backdating, and with one date for each transfer. Those only add cheaper ways to change a period that is provisional anyway.
The expected failure now asserts that a latecomer joins its day.

A second reader, which is a model, [accepted this proof](../runs/checking-the-proofs-again.md#accepted).
