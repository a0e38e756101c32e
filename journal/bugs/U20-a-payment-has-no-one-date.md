# U20: A payment can be backdated by a minute, and can have two dates

> 2027-01-09, `619b9194`. Rank 2. **Partly fixed.**

**Found by** a model, as a tester of `619b9194`, among the limits that the documents admitted.

**How it shows.** A payer that is its own gateway dates its batch up to a minute back, and so joins a period that has been given out. A transfer that is certified twice has two dates, and two indexers may keep different ones.

**Why no fix is possible.** A validator cannot tell a backdated batch from one that was slow to arrive, and must vote for the second. And whoever finishes a transfer cannot know whether a first certificate exists, since only its gateway may have that.
A new batch needs a new date, or a recovered validator's fence would refuse it. One date for all would need consensus.

**The fix, for a shop.** Its statement is now [dated by when it recorded each line](../decisions/statements-that-do-not-change.md), unless `dated=made` is asked for. That was Z3309.

**What is left.** Receipts' dates are as before, and so are `dated=made` and indexers' statements. A date that the payer signed would give each payment one date, but a payer could then choose any past day, so a period would still never be final by it.

**Tests.** `a_backdated_payment_changes_no_period_that_has_ended` and `no_change_of_the_opening_balance_changes_a_period_that_has_ended`, in [`periods.rs`](../../crates/merchant/tests/service/periods.rs). `…_by_its_receipts_dates` is expected to fail.

A model that [checked the proof](../runs/checking-the-proofs.md) left this open, since the minute is our choice, and one date needs no consensus if the payer signs it in the transfer.
