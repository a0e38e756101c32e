# Z167: Resolving, or a look that had to wait, shows a cancelled payout as pending

> 2027-01-02, `f38c1b5`. **Fixed.**

## How it showed
A payout's cancellation was lost with its send log. A request to resolve it was answered with the payout, as pending.
So was a look by id that was waiting for a lost instance when the operator retired that instance.

## The cause
Resolving a payout that needs none returns it as it is, and did not allow for a loss. The look read the loss only before its wait, and the retirement that ends the wait is what notes the loss.

## The fix
Such a request to resolve gets `catching_up` (`books/payouts.rs`). The look reads the loss both before and after (`http/payouts.rs`).

## What it cost
One more query for each look at a payout.

## Tests
In `crates/merchant/tests/service/machines.rs`, `resolving_does_not_revive_a_cancelled_payout` and `a_look_that_began_before_the_loss_was_noted_does_not_revive_a_cancelled_payout` failed before the fix, on both databases.

## The independent attack
It was found by the attack on [Z106](Z106-a-repeat-revives-a-payout.md). An independent model then lost the cancellations of a withdrawal and a refund, with real processes on both databases.
A waiting look, a repeat, an approval and both ways of resolving all got `catching_up`.
