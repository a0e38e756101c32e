# H6: After a restore, `/v1/account` and `/v1/events` answer from the old books

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** While an instance was awaited after a restore, `/v1/account` said that nothing was received, and `/v1/events` was empty.

**Cause.** Those two routes did not pass the guard that the lists do.

**Fix.** They do. The dashboard's overview had the same fault, and now leaves its figures out meanwhile.

**Cost.** A few small queries for each such request.

**Test.** `books_that_await_a_log_give_no_totals_and_end_as_they_were`, in [`periods.rs`](../../crates/merchant/tests/service/periods.rs).
