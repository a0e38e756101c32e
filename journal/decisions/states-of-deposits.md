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

## An older instance

Version 7 checks the version in each write, but not in reads, and would have gone on giving statements that change. So version 8 renames a column which every list and statement of version 7 reads. From now on reads check the version too.
