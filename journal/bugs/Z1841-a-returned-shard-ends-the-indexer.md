# Z1841: When the first shard's volume comes back, the only indexer exits

> 2027-01-09, `8c27150a`. Rank 3. **Fixed.**

## How it showed

A model found it, as a tester of `8c27150a`. The first shard started without its volume, which was then mounted. The indexer exited with "another indexer is writing".

## The cause

On the bare disk its term began again at 1, and the real disk had its own earlier, higher term. Both had one salt, so the fix of Z1031 did not apply.

## The fix

A higher term is another indexer's only on a disk that has [our stamp](Z1840-a-returned-shard-doubles-payments.md). Any other disk is opened again.

## What it cost

One query, when a higher term is seen.

## Tests

The tester's script no longer shows it. Its test is marked Z1841, in `crates/indexer/tests/indexer/volumes.rs`.
