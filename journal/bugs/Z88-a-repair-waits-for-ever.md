# Z88: A repair on ClickHouse waits for ever if its own deletion is killed

> 2027-01-02, `579ef7c`. **Fixed.**

## How it showed
A repair deletes a piece's spans before it writes them again. With that deletion dropped, the indexer stayed damaged, stored nothing, and did not say what it was waiting for. By reading, a late insert into that piece would have done the same.

## The cause
It asked for the deletion once, and then waited until no such span was left.

## The fix
It waits until the table has no unfinished mutation, and deletes again if any such span is left.

## What it cost
One more query of each shard, for each piece that is mended.

## Tests
`a_repair_ends_although_its_own_deletion_was_killed`, in `indexer/tests/indexer/clickhouse.rs`, waited in vain before.

## The independent attack
Reading the repair found [Z92](Z92-a-repair-covered-a-later-loss.md), which is older than this fix.
