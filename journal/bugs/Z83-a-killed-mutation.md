# Z83: A mutation that is killed on ClickHouse hides transfers from a statement

> 2027-01-02, `4372d4e`. **Fixed.**

## How it showed
A stray `ALTER TABLE keys UPDATE` changed a part, and was killed. The next statement had status 200, and lacked its one transfer.

## The cause
[The stock](Z65-a-mutation-under-way.md) knew of mutations only from `system.mutations`. One that is killed leaves that table, but the parts that it has changed stay changed.

## The fix
The stock also holds the last mutation that any part has been through, which is in the part's name. And it changes when an unfinished mutation goes, since that may have changed more parts after the survey.

## What it cost
Each look reads both system tables twice. On a busy machine, with 158 databases on a server of version 18.16, the median look took 28 ms in place of 20. On version 26, with five databases, it took 65 ms in place of 40, over only ten tries. Killing a mutation causes a survey.

## Tests
`a_mutation_that_was_killed_hides_nothing_from_a_statement` and `a_mutation_that_is_killed_after_a_survey_calls_for_another`, in `indexer/tests/indexer/clickhouse.rs`. Each fails without its half of the fix.
They remove the mutation's file, as operators of an old server do. On version 26, by hand, `KILL MUTATION` left the same: a changed part, and no row.

## The independent attack
It found that [an older mutation masks a killed one](Z86-an-older-mutation-masks.md), and that this fix took [a new shard for damage](Z87-a-new-shard-is-called-damage.md).

By reading, a changed month that is copied to another shard, and dropped from its own, leaves no trace either. The indexer now [looks every five seconds](Z90-complete-until-the-round-ends.md).
So the mutation, its killing, the copy and the drop must all fall between two looks, or while it is down. That is a stray insert and a loss that cancel, which no count can show. So a month that leaves its shard is now read again: [Z147](Z147-an-altered-copy-of-a-month.md).
