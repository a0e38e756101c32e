# Z158: On ClickHouse 18.16, a cleared column or a lookalike table misleads searches until the scrub comes

> 2027-01-02, `3593469`. **Fixed.**

## How it showed
On version 18.16, an operator ran `ALTER TABLE keys CLEAR COLUMN issued`, or [swapped `keys` for a lookalike](Z157-a-lookalike-table.md). Each time, a statement had status 200 and lacked its transfer. That breaks D95.
The indexer refused that version [unless `--unsynced-clickhouse` is given](J15-clickhouse-that-cannot-sync.md), which is for tests. On version 26 both are noticed. By reading, the swap is not if the database has the obsolete engine `Ordinary`.

## The cause
There `CLEAR COLUMN` changes a part in place and is no mutation, and a table has no UUID. So counts, mutations and block numbers all stay as they were.

## The fix
That version is now always refused, and so is a database with the engine `Ordinary`. The flag is gone.

Every test moved to version 26. Neither Debian nor conda-forge has its server, and its makers publish only the library chdb on PyPI, so the tests put a small HTTP server before that.
The real server's HTTP interface is therefore no longer tested.

Before that, we tried by hand to tell a cleared table from a sound twin by `system.parts` and `system.parts_columns`. At first the part is smaller, and lacks the column.
But after one insert and a merge, the twins have the same part names, counts and uncompressed sizes. Only the compressed size differs, which the indexer cannot foresee. A merge may come between two looks, or while the indexer is down.
So on that version only reading the rows tells, which is what the scrub does.

## What it cost
`--unsynced-clickhouse` is now an error.

## Tests
`a_cleared_column_hides_nothing_on_a_current_server` and `a_table_that_is_swapped_for_a_lookalike_hides_nothing_on_a_current_server`, in `indexer/tests/indexer/clickhouse.rs`.
Also `a_database_with_the_engine_ordinary_is_refused`.

## The independent attack
None yet.
