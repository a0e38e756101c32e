# Z1021: One refused start makes a ClickHouse history unusable

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. An operator named a new shard twice. The indexer refused that list, and then the corrected one and the old one too.

## The cause

It wrote the new count of shards before it found the repeat. A list of only cold shards did the same.

## The fix

Both are refused before any count is written.

## What it cost

Nothing.

## Tests

`a_refused_list_of_shards_changes_nothing` in `crates/indexer/tests/indexer/reopening.rs`.
