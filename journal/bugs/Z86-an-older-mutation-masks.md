# Z86: An older mutation on ClickHouse masks one that is killed

> 2027-01-02, `579ef7c`. **Fixed.**

## How it showed
A table had once had a harmless mutation. A stray `ALTER TABLE keys UPDATE` then changed a part, and the records of both were removed. The next statement had status 200, and lacked its one transfer.

## The cause
[The stock](Z83-a-killed-mutation.md) added up all that it knew of a table's mutations, over all shards, and looked only for a rise. The older record's going took more off that sum than the changed part put on.

## The fix
Each number is kept and compared by itself, for each shard.

## What it cost
Nothing. No release wrote the older form of the note, which is read as if there were none.

## Tests
`an_older_mutation_does_not_mask_one_that_was_killed`, in `indexer/tests/indexer/clickhouse.rs`, failed before.

## The independent attack
Nobody has attacked it yet.
