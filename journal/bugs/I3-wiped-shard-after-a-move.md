# I3: After a move to a cold shard, a wiped shard is not mended

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed

With the cold shard wiped, the indexer said complete and listed 1 transfer of 20,001. With a hot one wiped, searches by time missed moved rows, or it rebuilt for ever.

## The cause

Loss was noticed only through `spans`, which stay on the hot shards, and nothing wrote spans again from rows.

## The fix

A shard that comes back empty is noted as damage before it gets its number again, and so is a count of rows below what the spans say. The survey of [I4](I4-lost-receipts-called-complete.md) then writes spans again from the rows, wherever those are.

## What it cost

Nothing beyond I4's. Followers start again if spans were lost, or the first shard with its notes.

## Tests

The three `that_is_wiped` tests in `clickhouse.rs`, which all failed before.

## The independent attack

A shard was dropped under a real indexer, after validators had pruned. [It gave no wrong statement](../runs/the-history.md#an-upgrade-and-damage), and mended itself from its peer.
