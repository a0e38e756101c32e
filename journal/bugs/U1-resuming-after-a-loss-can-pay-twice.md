# U1: Resuming after a loss can pay twice

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

A model that tested `619b9194` listed it, from the limits that the documents admitted. The books and the send log forget a signed run that a gateway keeps. After resuming, a payout is signed for another slot, and its old transfer wins too. Or its slot is written off, and its request is repeated.

## The cause

Nothing made a forgotten signature worthless. And a write-off doubted only the requests that the books had at that moment.

## The fix

While halted for a loss, the books refuse to resume until an opening has been signed since. Resuming signs it. It is logged before the halt ends, so no restore keeps the one without the other.

Where no lane can open, resuming gives the next 4,096 slots to payments of one unit to the account itself, since a lost log held at most one undecided run. That bound is logged with the resumption.
Signing one payout at a time was rejected: the old transfer could still win the slot after the new one's.

A write-off of slots that the books never saw signed stays open. Each new request that it could have paid is in doubt, until a second key closes it.
Closing it at the resumption was rejected, since an operator may resume before the backend has repeated anything.

## What it cost

A reserve for each such resumption, or 8,192 lines in the statement. That includes a reboot, which nothing tells from a snapshot. An account that cannot fund the opening stays halted, and says how much it lacks.
Each write that takes requests makes one more indexed query. A line that an earlier release wrote counts as closed.

## Tests

`resuming_after_a_loss_opens_a_lane` and the one after it, in [`damage.rs`](../../crates/merchant/tests/service/damage.rs). `a_request_that_first_comes_after_a_write_off_is_not_paid_again`, in [`pruned.rs`](../../crates/merchant/tests/service/pruned.rs).
