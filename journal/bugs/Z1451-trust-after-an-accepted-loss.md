# Z1451: After `--accept-loss`, `/ready` advises `lantern trust`, and a payment is spent again

> 2027-01-09, `d4ce3c25`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `d4ce3c25`. Three operators had accepted the loss of their disks, and waited for the fourth, who had a backup. `/ready` advised `lantern trust`. The empty stores then voted on the genesis, and a payment in the backup was spent again.

## The cause

`trust` asks only whether the disk was restored, and ended any doubt.

## The fix

It refuses a store that has accepted a loss, and `/ready` says what that waits for. To refuse for good would leave no way on if a validator never returns, so that takes `--despite-loss`.

## What it cost

One more flag in that case.

## Tests

`a_store_that_has_accepted_a_loss_is_not_trusted_as_after_a_reboot` in `cli/tests/anchor/operating.rs`.
