# The states of deposits and payouts

> 2027-01-10, `6b8a55a2`. **Holds.** It replaces much of [the first design](screening-in-the-shop.md).

## The problem

Models, as testers, found 19 bugs in the shop's screening and statements. The first design added no column: "waiting" was a payment with no customer and no mark, "passed" was a guess from a payout's earlier status,
and a statement's line was worked out from today's row. Deposits were credited in five places, and a restore took another path than a write.

## The decision

- **Decisions are marks, and a deposit's state is a function of its marks and its refunds.** One function applies it at the end of any write, and raises the events. A restore only brings the marks back, in any order. The marks are those that 0.3.0 logged, so its send logs take the same path.
- **A payout stores its verdict,** and one gate stands between choosing a run and signing it.
- **A line is fixed when it is recorded.** A later change adds a reversal and a replacement, which sum to zero.

## What else was weighed

None of these was built.

| Option | Why not |
|---|---|
| A table of lines, written beside each payment and payout | A second row and its indexes on the hot path, and a copy of every old row in the migration. Restored books may also find the receipts of what they once wrote off, so logged lines and rows could disagree about the balance. A first line that is kept in the row cannot |
| Change a line in place until its period is closed | Most screened deposits would have one line. But a loss of the credit would then change a period from before the backup |
| A line of zero for a credit | Sums by type would be wrong for ever |
| List a deposit only once it is decided | Held deposits must be listed, and are credited later all the same |
| List a second record for the credit | Whoever sums one reading of the list would count it twice. A record that moves is in each reading once |
| Release what is left of a part-refunded deposit | Every backend credits `data.amount` |
| Sum the held deposits for each run | A barred customer can make any number, for a unit each. The totals keep the sum, and the stories check it |
| Release held deposits when the screen is removed | Settings that were lost with a machine would undo every no |

## What it cost

Three runs of each, in turn, through the API: SQLite, four validators and the client on four cores of a machine whose load was about 75. Both were debug builds, so only the comparison counts.
"Before" is the service's source at `c9496ebb`, which is 0.3.0's but for its statements' periods, and "after" is `eec94dd9`. Each cell is the median, and the range, in milliseconds for one item.

| Item | Processor time before | After | Elapsed before | After |
|---|---|---|---|---|
| An invoice, opened and paid. 480, by 16 payers | 3.1 (2.7 to 3.6) | 2.9 (2.9 to 3.4) | 4.6 (4.4 to 5.6) | 4.6 (3.9 to 4.9) |
| A withdrawal alone. 30, in turn | 30 (27 to 34) | 31 (30 to 35) | 141 (141 to 142) | 142 (141 to 142) |
| One of 4,000, in batches | 0.39 (0.34 to 0.41) | 0.40 (0.35 to 0.42) | 0.65 (0.64 to 0.74) | 0.68 (0.64 to 0.72) |
| With a screen: a deposit. 480, by 16 payers | 2.1 (1.7 to 2.2) | 2.4 (1.4 to 2.4) | 3.6 (3.2 to 3.9) | 3.9 (3.7 to 3.9) |
| With a screen: a withdrawal alone | 42 (36 to 47) | 42 (41 to 45) | 195 (186 to 198) | 192 (186 to 194) |
| With a screen: one of 2,000, in batches | 0.68 (0.66 to 0.73) | 0.71 (0.70 to 0.79) | 0.99 (0.92 to 1.04) | 1.00 (0.87 to 1.07) |

Every pair of ranges overlaps, so a cost of under about 15% would not show. Release builds, PostgreSQL and the service's highest rate were not timed. Each payment has six more columns, and one more index.
The migration rewrites every payment: its statements took 2.8 s for 500,000, on SQLite.

## What the stories found

[They](../../crates/merchant/tests/service/screened_stories.rs) failed three times in 55, each by a wrong demand of ours: a restore gives an event a new id, and after a loss the screen may refuse what it had allowed.
The second made us see that settings can be lost too, and that a refunded deposit was then credited ([Z5806](../bugs/Z5806-a-refunded-deposit-is-credited.md)).

## An older instance

Version 7 checks the version in each write, but not in reads, and would have gone on giving statements that change. So version 8 renames a column which every list and statement of version 7 reads. From now on reads check the version too.
We ran 0.3.0 beside the new service, on PostgreSQL with a table. It answered 503 to seven kinds of request and to `/health`, while the new one paid. Its `/ready` stayed 200 ([Z7045](../bugs/Z7045-ready-while-it-refuses-every-write.md)).

## Beside 0.3.0

Release builds ran `lantern-lab merchant` and `treasury` at 300 a second for 8 s, three times, each beside the other. Four such networks shared eight cores, of a machine whose load was about 90. No run lost or doubled anything.
"Now" has all of 0.4.0 up to [Z5702](../bugs/Z5702-an-old-transaction-slows-every-write.md)'s first fix. Each cell is the median of the three runs, at `6b8a55a2` and then now.

| Item | The service's processor time, µs | PostgreSQL's | The median answer, ms | The median time until a withdrawal's webhook |
|---|---|---|---|---|
| An invoice, on SQLite | 1,433, 1,558 | | 180, 143 | |
| On PostgreSQL | 1,254, 1,154 | 1,504, 1,575 | 49, 64 | |
| A withdrawal, on SQLite | 1,296, 1,496 | | 86, 106 | 219, 373 |
| On PostgreSQL | 1,362, 1,421 | 1,371, 1,696 | 63, 67 | 139, 197 |

Pair by pair, the service took up to 15% more processor time, and PostgreSQL 5 to 27% more. Invoices' times are within the noise. A withdrawal ended later in every pair, by 37 to 190 ms.
The likely cause, which was not isolated, is that one which comes during a read now waits for the next ([Z50](../bugs/Z50-snapshot-of-the-whole-machine.md#what-is-left)). A first try showed half as much processor time again, and was wrong: its new build was not fully optimised.
