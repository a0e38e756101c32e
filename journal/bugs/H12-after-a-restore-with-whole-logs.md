# H12: After a restore with whole logs, withdrawals are announced as `payout.discovered`, and an approval is lost

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** After a restore, the instance that had not signed started first. Twenty withdrawals raised `payout.discovered`, and one lost its approval.

**Cause.** It learned them from the network while the log with their requests was awaited. That log then only claimed the rows.

**Fix.** Nothing is learned while an instance is awaited. A claim copies the approval, and raises the event of the kind that it gives.

**Cost.** Learning begins later. A discovered payout whose request is repeated now raises `payout.confirmed` or `refund.confirmed` too.

**Test.** `books_that_await_a_log_give_no_totals_and_end_as_they_were`, in [`periods.rs`](../../crates/merchant/tests/service/periods.rs).
