# Z5702: Whatever keeps PostgreSQL from cleaning old rows slows each of a shop's writes

> 2027-01-10, `6b8a55a2`. Rank 3. **Partly fixed.**

**Found by** a model, as a tester.

**How it showed.** Beside a forgotten prepared transaction, a deposit link read 483 pages, and not 37. Z3112 is the same, for a dump.

**Cause.** Every write reads and changes the totals, its instance's row and its last entry, or its place in the table. PostgreSQL keeps each old version, and both a lookup by id and the check of the key pass them all.

**Fix.** On PostgreSQL, the key of five tables is now the id and a `revision`, which each change raises. So a change appends to the index, and a lookup reads its end (`books/revisions.rs`).
To insert a row for each change was weighed. It needs its own cleaning, and every plain query, an operator's too, would see the stale rows. To remember each row's place fails whenever another instance writes.

**A wrong guess.** At first a lookup asked for an equal id. That was flat until PostgreSQL had analysed the table, and then fetched every version to sort them. A run of the test on a busy machine lasted long enough to show it. It now asks for the last key up to that id, and the test analyses the tables. The figures below are from before that.

Pages that one write fetched beside an open snapshot, with real processes and PostgreSQL 15:

| After | `6b8a55a2` | Now |
|---|---|---|
| 1,000 deposit links: a link | 189 | 65 |
| 4,000: a link | 665 | 67 |
| And then 3,000 withdrawals: taking one, the median | 1,353 | 100 |
| The same: the costliest tenth of the later writes of one | 3,372 | 1,115 |

**What it cost.** With no old snapshot, a write fetches about 42 pages where it fetched 32, and those tables rely on autovacuum. The database no longer checks that an id has one row there: the books' lock does.

**What is left.** The outbox and the unpaid payouts are queues, whose indexes keep an entry for each payout that has left since the snapshot. Signing passes those, at about a page for three payouts. A floor below which nothing is pending would end that, but one payout that awaits approval holds it down.

**Tests,** in [`costs.rs`](../../crates/merchant/tests/service/costs.rs): `an_old_transaction_slows_no_new_record`, which failed without the fix, and the next, which expects what is left.
