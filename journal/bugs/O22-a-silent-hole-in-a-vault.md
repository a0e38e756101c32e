# O22: On a quiet network, a validator did not say that its vault lacked receipts

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. It installed a checkpoint, and skipped 8,900 transfers. After 90 s nothing was logged or counted.

## The cause

The copier counted the jump when it came to that record, and reads only closed segments.

## The fix

The snapshot says where the jump is, so the copier reports it as it starts.

## What it cost

Each restart reports it again, until the copier has passed it.

## Tests

`receipts_that_a_checkpoint_skips_are_reported_at_once`.
