# Z159: On ClickHouse, a stray insert hides a lost part until the scrub comes

> 2027-01-02, `3593469`. **Fixed.**

## How it showed
A commit's keys were lost, and as many stray rows were inserted into the same month of `keys` before the indexer next looked. A statement had status 200, and lacked a transfer, on versions 18.16 and 26. That breaks D95.
Either fault alone hides nothing. The indexer looks at each search, and every five seconds, so the two must come close together, or while it is down. By reading, the stray rows may also come earlier, if the part is lost before its first look.

## The cause
[The stock](Z61-damage-that-is-not-yet-found.md) knows counts, and [the marks](Z147-an-altered-copy-of-a-month.md) know block numbers. In both, the stray insert looks just like the lost one.

## The fix
Rows [keep the number of their insert](../decisions/telling-inserts-apart.md), so each look counts the older rows apart from any new ones, and checks the indexer's own new rows by a checksum.

Earlier we wrote that no stricter use of counts and block numbers can be one, since in the test they are exactly those of a sound table. It takes a sum over the rows' contents that the server keeps through merges.

We tried that in SQL on version 26, with four million keys and `PROJECTION p (SELECT sum(cityHash64(key, position, issued)))`. The sum read seven rows, changed after `DROP PART` and a stray insert, and a merge did not change it. It was not built into the indexer:

- The sum also changes with what is harmless, and did when a repair was imitated. Keys are there twice after a repair, a late insert or during a move, and a crash leaves some behind. Each needs a rule, or brings a false alarm and a survey.
- Adding the projection to an existing history is a mutation of every part.
- Version 18.16, on which most tests run, has no projections.

## What it cost
Up to six more queries in the first look after a commit. At the upgrade, each month is read back once.

## Tests
`a_lost_part_hides_nothing_beside_a_stray_insert`, in `indexer/tests/indexer/clickhouse.rs`, was expected to fail.
`an_older_part_that_is_lost_beside_a_stray_insert_hides_nothing_even_after_a_merge` fails if the older rows are not counted apart.

## The independent attack
None yet.
