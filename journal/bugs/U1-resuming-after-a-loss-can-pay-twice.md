# U1: Resuming after a loss can pay twice

> 2027-01-09, `619b9194`. Rank 1. **Partly fixed.**

A model that tested `619b9194` listed it, from the limits that the documents admitted. The books and the send log forget a signed run that a gateway keeps. After resuming, a payout is signed for another slot, and its old transfer wins too.

## The cause

Only a new lane makes a forgotten signature worthless, and opening one was left to the operator.

## The fix

While halted for a loss, the books refuse to resume until an opening has been signed since. Resuming signs it. It is logged before the halt ends, so no restore keeps the one without the other.
Signing one payout at a time was rejected: the old transfer could still win the slot after the new one's.

## What it cost

A reserve for each such resumption. That includes a reboot, which nothing tells from a snapshot. An account that cannot fund the opening stays halted, and says how much it lacks.

## What is left

- A network that cannot open lanes. Spending a whole run's 4,096 slots on payments to itself would do there, and was not tried.
- A request that the books first get after a write-off is paid, though a slot that was written off may have paid it.

## Tests

`resuming_after_a_loss_opens_a_lane`, in [`damage.rs`](../../crates/merchant/tests/service/damage.rs). The one after it shows the first of those, and is expected to fail.
