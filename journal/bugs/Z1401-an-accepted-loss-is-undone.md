# Z1401: With anchors, `--accept-loss` is undone by the validator's own past

> 2027-01-09, `d4ce3c25`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `d4ce3c25`. Four anchored validators lost their disks. One had recovered since its backup, and accepted the loss while no peer was up. Its peers then sent it back into a recovery, and nobody voted.

## The cause

It took the tenure of its own lost disk for a successor's.

## The fix

While a loss is accepted, no tenure from before the fence of the given-up recovery is a successor.

## What it cost

Nothing.

## Tests

`an_accepted_loss_is_not_undone_by_the_validators_own_past` in `traps/circles.rs`.
