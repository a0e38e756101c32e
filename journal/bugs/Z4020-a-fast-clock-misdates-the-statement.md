# Z4020: A shop's fast clock takes a payment out of its period's statement

> 2027-01-10, `1ae1ef63`. Rank 2. **Open.** It is new since 0.2.0.

**Found by** a model, as a tester.

**How it showed.** A shop took 5.00. Its clock then went 40 days ahead, and `/health` said so. It took 7.00, and the clock was set right.
`/health` gave 200, but `statement.csv?balances=true&until=TOMORROW` had one payment, and closed at 5.00. The account held 12.00.
In a run with the clock a year ahead, the whole statement had such a line in 2028, even after a restart. 0.2.0 gives 12.00, and so does `dated=made`.

An invoice of 15 minutes that was opened meanwhile was to last 40 days. That is so in 0.2.0 too.

**Likely cause.** `recording_time`, in `merchant/src/books/periods.rs`, takes the machine's clock, even while the service knows that to be wrong. That date is now the statement's default.
Refunds and payouts take their dates there too, and were not tried. A new invoice is refused only if the clock is behind.

**A way to mend it.** While the clocks differ, record by the network's time, which `NetworkClock` already carries forward.

**Test.** None in CI. The steps above, with libfaketime, show it.
