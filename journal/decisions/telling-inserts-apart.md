# Telling inserts apart

> 2027-01-08, `2a80f703`. **Holds.**

On ClickHouse the indexer trusted a search while the tables' counts of rows had not fallen. So [stray rows could make up for a lost part](../bugs/Z159-a-stray-insert-hides-a-loss.md).

| Option | Verdict |
|---|---|
| Number each key's rows | Rejected, by reading. It shows a gap in a list, but not that the only row of an id, a slot or a reference is gone. It also needs a counter in memory for every recipient, and every old row written again. |
| A projection that sums the contents | Rejected earlier: harmless repeats change the sum too. |
| Account for every block number | Rejected, by reading. Each crash leaves a block that nobody accounts for, and so would put a month in doubt. |
| Refuse other writers, by a constraint or a grant | Rejected. An attached part passes both, and a grant is not ours to give. |
| Keep each row's block number | Built. |

With `enable_block_number_column`, a row keeps its insert's number through merges. A look counts the rows in the blocks that it has seen before, which no later
insert can join. The indexer's own new rows are checked once, by a checksum. Repeats and leftovers of a crash disturb neither. A failure puts the month in doubt,
as a move does, and reading it back decides.

We guessed that the setting could be switched on for a table that exists. It cannot, so the upgrade links the parts into a new table, and exchanges the two.

## The cost

The first look after a commit asks up to six more queries. The two for `keys` are the largest. With a commit of 560,000 keys beside a part of 20 million, on chdb 26 and
three overloaded cores, they took 80 to 270 ms and 95 to 120 ms, in three runs. Once a merge had joined the two parts before the look, they took 2.6 to 3.9 s and 0.7 to 1.2 s.
So one that takes over 10 s puts the month in doubt, and is not asked again. A search's time under load has not been measured since.

## What is left

All by reading. A part that is attached by hand from another table, and then merged before the next look, keeps that table's block numbers, and may pass for older rows.
The checksum is not secret, so it stops accidents, and not someone who may write to the tables and means harm. The scrub finds both.
