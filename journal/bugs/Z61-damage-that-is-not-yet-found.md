# Z61: Until damage is found, answers repeat it or leave transfers out

> 2027-01-02, `83bf24e`. **Fixed.**

## How it showed

An amount was altered in an indexer's database, and a statement that was asked for at once had status 200 and the wrong amount. With a search key lost, it had status 200 and lacked the transfer.
Lists, lookups and the volume were misled in the same ways.

## The cause

Answers trusted the tables. Only the scrub, an audit or a request for a proof checked them ([I4](I4-lost-receipts-called-complete.md)). The scrub takes a tenth of a core, so on a long history a round is long.

## The fix

**What is shown** is checked against the key of its id, which is a hash of the whole transfer and lies in another table. If that key is not there, the entry's proof decides.

**What is not shown** is checked against counts that are kept apart. Sequence numbers could not do that, since they show nothing of what an account receives. After it has read, each list, statement, volume and "not found" asks whether all that it went by is still there:

- SQLite has no checksums, so it keeps [tallies](../../crates/indexer/src/store/sqlite/tally.rs): a sum over each bucket of keys, rows and spans, written by the same transaction. A search adds up the buckets that it has crossed. The eras and the notes have tallies too.
- ClickHouse checks its own parts, so it can lose only whole ones, or run a mutation. The indexer keeps [a note](../../crates/indexer/src/store/clickhouse/stock.rs) of how many rows each table has in each month, and compares that with what the servers say. Any mutation that is not its own is damage.

If they differ, the answer is status 503 and the repair begins. The survey first takes the counts afresh, so that the alarm ends.

Like any checksum, this misses two faults that cancel. On ClickHouse that is [a stray insert and a loss](Z159-a-stray-insert-hides-a-loss.md), in one table and month, that fall between two looks or while the indexer is down. A month that is replaced or moved whole [is noticed](Z147-an-altered-copy-of-a-month.md). An older database is counted as it is found, and then checked in full by its first audit.

## What it cost

[On an overloaded machine](../runs/the-history.md#lantern-lab-history), an account's first page took 18 ms in place of 15 on SQLite, and 88 ms in place of 44 on ClickHouse. Neither was measured on a large history, or at the full load.
On SQLite a search reads about 80 keys more for each era that it crosses, and all of its own account's there. On ClickHouse each answer makes one more query of each shard, which is slower on a server with many tables, and each commit writes a note.
That sum took 10 ms for an era in which one account has every transfer. A page of that account crosses only an era or two. But one quiet account in 8,192 shares its bucket, and pays that for every era that it crosses.
The upgrade, and each survey, reads a SQLite file once more.

A page that crosses damage is status 503 until the survey has ended, and on ClickHouse so is every statement. A needless survey follows an operator's mutation, or a restart while a month is on two shards.

## Tests

`a_statement_is_right_even_before_damage_is_found`, and `a_statement_is_whole_even_before_a_lost_key_is_found`, which was expected to fail. The four tests in `omissions.rs` ask by nine routes, after damage to each table, while the indexer runs and while it is down. On SQLite the first two gave wrong answers before, and the last did not notice its damage.
`a_lost_part_hides_nothing_from_a_statement_even_while_its_month_is_being_moved` loses rows on ClickHouse without a mutation.

## The independent attack

The check of what is shown was attacked by the tests in `omissions.rs`. It showed no altered row, but gave a wrong volume, and status 404 for a lost row. Nor did anything notice, at a start, that the note of what is set aside was lost. The counts mend those.

An attack on the counts found [Z65](Z65-a-mutation-under-way.md). Searches that never pause raised no false alarm beside commits, and did not keep a repair from ending: `searches_raise_no_false_alarm_and_keep_no_repair_from_ending`.
A restart at each of the six steps of a move to a cold shard, run once by hand, hid and repeated nothing.
