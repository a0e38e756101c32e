# Z1422: A restore took back sales that a till had made

> 2027-01-09, `d4ce3c25`. Rank 1. **Fixed.**

**Found by** a model, as a tester of `d4ce3c25`.

**How it showed.** One instance took five sales on short receipts, and the other stored the full ones. After a restore the second started first, and four invoices expired.

**Cause.** The entry for a second receipt had the payment without its invoice, so it could not be copied back first.

**Fix.** It has the invoice too, and whatever receipt came.

**Cost.** A longer entry.

**Test.** `a_counter_sale_stays_paid_whichever_log_is_copied_first`, in [`replays.rs`](../../crates/merchant/tests/service/replays.rs).
