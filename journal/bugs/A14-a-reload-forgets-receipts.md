# A14: After a reload, receipts that a validator held were called pruned

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. Each validator's anchor went back by a second. A receipt that was in all four logs then got 410 `receipt_expired`.

## The cause

Receipts below the checkpoint were indexed only at a process's first load, so that a reload would be quick.

## The fix

Every load indexes them, as the simulator always did.

## What it cost

A reload reads up to 512 MiB more of the log, as a start does. That was not measured at the full size.

## Tests

`a_validator_that_has_reloaded_still_serves_its_older_receipts`.
