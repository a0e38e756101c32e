# H10: After a restore, deposits move out of a past day under `dated=recorded`

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** Two instances started five seconds apart after a restore. Of 200 deposits in an imported period, 57 moved to the next.

**Cause.** One instance recorded them anew from the feed, and the other's log then skipped them as known.

**Fix.** A log gives a known payment, or a confirmed payout, its earlier time.

**Cost.** One more query for each stretch that is copied back.

**Test.** `books_that_await_a_log_give_no_totals_and_end_as_they_were`, in [`periods.rs`](../../crates/merchant/tests/service/periods.rs).
