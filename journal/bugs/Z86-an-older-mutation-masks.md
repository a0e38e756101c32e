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
An independent model gave two shards older mutations, and stopped the indexer. A mutation then changed the keys on one, and the records of all were removed, on version 26 by `KILL MUTATION`. Two more shards were added too.
No statement was wrong, on 18.16 or 26. Nor was one after `keys` was swapped for an altered table, or on 26 after a lightweight `DELETE` or a `CLEAR COLUMN`. These ran with [Z147's fix](Z147-an-altered-copy-of-a-month.md).

On 18.16, `CLEAR COLUMN` changes a part in place and is no mutation, and a statement lacked its transfer while the scrub was held. That is [Z158](Z158-unseen-changes-on-an-old-clickhouse.md).
