# Z1842: Two emptied shards swap numbers, and once one is restored the indexer does not start

> 2027-01-09, `8c27150a`. Rank 3. **Fixed.**

## How it showed

A model found it, as a tester of `8c27150a`. Two of three shards came up empty, and were mended. One's old disk was then put back. Each start exited with "two of the ClickHouse URLs name the same shard".

## The cause

An empty shard takes any free number, so the old disk's had gone to the other server. Two shards with one number were taken for one shard.

## The fix

One of the two takes the free number, as if it had lost its disk, and the database is surveyed. A URL that is really given twice is still refused, by the note that is written through both. Numbering in the order of the URLs would not do, since an operator may change that.

## What it cost

Nothing.

## Tests

The tester's script no longer shows it. Its test is marked Z1842, in `crates/indexer/tests/indexer/volumes.rs`.
