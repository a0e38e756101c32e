# Z157: A ClickHouse table that is swapped for a lookalike misleads searches

> 2027-01-02, `3593469`. **Fixed.**

## How it showed
`keys` was swapped by `RENAME TABLE` for a table with wrong times, as many rows and the same block numbers. A statement had status 200, and lacked its transfer. That breaks D95.

## The cause
Block numbers are counted for each table, so [the marks](Z147-an-altered-copy-of-a-month.md) of two tables can be the same.

## The fix
A mark also holds the table's UUID, which is in the path of each part. With another UUID, each of the table's months is read back before it is trusted.
A table on version 18.16, or in a database with the obsolete engine `Ordinary`, has none. That is [Z158](Z158-unseen-changes-on-an-old-clickhouse.md).

## What it cost
A table that is made anew from a faithful copy is read back too, as it nearly always was.

## Tests
`a_table_that_is_swapped_for_a_lookalike_hides_nothing_on_a_current_server`, in `indexer/tests/indexer/clickhouse.rs`, fails on version 26 without the fix. CI runs it there.

## The independent attack
It held. On version 26, an independent model gave the tables new UUIDs with the same rows: by `BACKUP` and `RESTORE`, with the indexer stopped and with it running, and by `EXCHANGE TABLES`.
Each time the month was read back, with status 503 meanwhile and no alarm, and the indexer became ready by itself. An older backup raised the alarm, and was mended. The history had about 100 transfers. Replicated tables were not run.
