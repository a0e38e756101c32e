# Z158: On ClickHouse 18.16, a cleared column or a lookalike table misleads searches until the scrub comes

> 2027-01-02, `3593469`. **Open.**

## How it showed
On version 18.16, an operator ran `ALTER TABLE keys CLEAR COLUMN issued`, or [swapped `keys` for a lookalike](Z157-a-lookalike-table.md). Each time, a statement had status 200 and lacked its transfer. That breaks D95.
The indexer refuses that version [unless `--unsynced-clickhouse` is given](J15-clickhouse-that-cannot-sync.md), which is for tests. On version 26 both are noticed. By reading, the swap is not if the database has the obsolete engine `Ordinary`.

## The cause
There `CLEAR COLUMN` changes a part in place and is no mutation, and a table has no UUID. So counts, mutations and block numbers all stay as they were.

## The fix
None. We tried by hand to tell a cleared table from a sound twin by `system.parts` and `system.parts_columns`. At first the part is smaller, and lacks the column.
But after one insert and a merge, the twins have the same part names, counts and uncompressed sizes. Only the compressed size differs, which the indexer cannot foresee. A merge may come between two looks, or while the indexer is down.
So on that version only reading the rows tells, which is what the scrub does.

## What it cost
Nothing.

## Tests
`a_cleared_column_hides_nothing_on_a_current_server` and `a_table_that_is_swapped_for_a_lookalike_hides_nothing_on_a_current_server`, in `indexer/tests/indexer/clickhouse.rs`. CI runs both on both versions.
On 18.16 they expect the failure: they pass only while the statement lacks its transfer.

## The independent attack
There is no fix to attack.
