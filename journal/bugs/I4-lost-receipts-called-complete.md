# I4: Lost receipts are called complete, and are never fetched again

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed

With a proof deleted, the status said `complete`. A finding of damage was erased by the next sample or a restart. Fetching one lost row again cost the other nine of its batch their receipts, and what was fetched again was counted twice.

## The cause

The audit looked at one row in 65,000, and only once. The ledger was rebuilt from rows alone, and old spans were kept.

## The fix

Every entry is rebuilt and verified, signatures included, and compared with its keys and spans (`check.rs`). The audit does that for new rows, and a scrub does it for all rows, for ever. A search that meets a broken receipt reports it too.

Damage is kept in the notes until it is mended. A survey checks every row, sets aside the entries that fail and any repeats, writes keys and spans again, and gives a new ledger (`mend.rs`). What is missing is then a hole. Nothing is deleted, and rows that verify again later are taken in afresh.

## What it cost

Each new row is read once more, and each batch is hashed and verified once more. The scrub takes up to a tenth of a core. A survey reads the whole history, and holds a second ledger meanwhile. None of that has been measured at full load. Until the scrub reaches a damaged row, lists without proofs can be wrong about it. On ClickHouse, beyond four million transfers, keys are only sampled. The database is now version 2.

## Tests

`mending.rs` does nine kinds of harm before and after an audit, on both databases. The four cases that first showed this failed before the fix. [Two older tests were replaced](../replaced-tests.md). Databases that `8fbde3f` had written, on SQLite and on two ClickHouse shards, were upgraded with no damage reported and their cursors good.
