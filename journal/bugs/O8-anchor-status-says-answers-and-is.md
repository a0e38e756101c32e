# O8: `anchor status` says "answers, and is fit" while the anchor keeps the validator from voting

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. The database's synchronous standby was away, or the role could not update the table. The validator did not vote, and `anchor status` exited with 0.

## The cause

The command only read.

## The fix

It first commits a transaction that inserts, updates and deletes a spare row, and waits for the lock on the key's own. To write that row would be a break for its holder.

## What it cost

The command needs the privileges of the validator.

## Tests

`an_anchor_that_takes_no_writes_is_not_called_fit` in `cli/tests/anchor/operating.rs`.
