# Z4020: A shop's fast clock takes a payment out of its period's statement

> 2027-01-10, `1ae1ef63`. Rank 2. **Fixed.** No release had it.

**Found by** a model, as a tester.

**How it showed.** A shop took 5.00. Its clock then went 40 days ahead, and `/health` said so. It took 7.00, and the clock was set right.
`/health` gave 200, but `statement.csv?balances=true&until=TOMORROW` had one payment, and closed at 5.00. The account held 12.00.
In a run with the clock a year ahead, the whole statement had such a line in 2028, even after a restart. 0.2.0 gives 12.00, and so does `dated=made`.

An invoice of 15 minutes that was opened meanwhile was to last 40 days. That is so in 0.2.0 too.

**Cause.** `recording_time`, in `merchant/src/books/periods.rs`, took the machine's clock, even while the service knew that to be wrong. Payouts, write-offs and changes of the opening balance had the same fault.

**Fix.** While the clocks differ, a line is dated by the earlier of the two. The network's time is a gateway's word, but no line is dated before its receipt, or in a period that has been given out. So a lie can only choose between the receipt's date and ours.
A start waits up to a second for a first reading. With none, a line takes its receipt's date, and no new period is given as final, since a fast clock would close a period that has not ended. An invoice is refused if the clock is off by over half of its time, either way.

**What is left.** Books that are first made with a fast clock and no gateway date their opening by `init_at`. A record's `created_at`, and an event's time, are still the machine's.

**Tests.** The last three in [`clocks.rs`](../../crates/merchant/tests/service/clocks.rs).
