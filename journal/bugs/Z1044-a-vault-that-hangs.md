# Z1044: A vault's folder that hung lost receipts in silence

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. Its mount hung. After 80 s nothing was logged or alerted, and an indexer lacked 13,356 of 21,001 transfers.

## The cause

The loop that waited for the write also set the metrics. Looking for the folder blocked its thread, so a reload would have hung too.

## The fix

A write that takes 10 s counts as failing, and the backlog is measured meanwhile. The folder is touched only on other threads. [Nothing is pruned](K3-every-indexer-is-down.md#what-the-vault-left) until it is copied.

## What it cost

A bucket that takes over 10 s for a parcel is logged as failing.

## Tests

`a_vault_that_hangs_counts_as_failing_until_it_answers`.
