# Z2019: `refund_late` still returns money that was paid in time, if the shop cancels the overdue invoice

> 2027-01-09, `8c27150a`. Rank 3. **Fixed.**

A model found it, while testing the fixes that followed `8c27150a`. This is its report, with that code's line numbers.

Two validators pause across the deadlines, and the shop cancels its open invoices meanwhile. Payers whose receipts are in time are refunded, and the invoices stay `late` once those are posted.

- **Promise:** N97.
- **Cause:** only `close` calls `note_unproved_lateness`. A cancellation sets no mark.
- **Before:** it has all of Z1832. **Control:** `CONTROL=1` lets them expire. It depends on timing.

**Fix.** With `refund_late`, every cancellation leaves a mark, in the books and the send log, that keeps a whole price from going back unasked. The service then makes a quorum read before it answers, and lifts the mark if that shows that the price had not come.
That covers a cancellation before the deadline too, where the same two receipts can lie on either side of it.

To wait for the next regular read was rejected: a payment just after an ordinary cancellation would then have needed a person.

**Cost.** With `refund_late`, a cancellation takes a read, a second write and a row, and waits up to 3 s if no quorum answers. A whole price that then comes needs a person, however late, unless the cancellation was repeated first.

**Test.** `a_price_goes_back_only_if_a_read_shows_that_it_came_after_the_cancellation`, in [`late_refunds.rs`](../../crates/merchant/tests/service/late_refunds.rs).
