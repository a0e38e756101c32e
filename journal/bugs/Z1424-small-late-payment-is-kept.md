# Z1424: `refund_late` kept a small payment that was no dust

> 2027-01-09, `d4ce3c25`. Rank 3. **Fixed.**

**Found by** a model, as a tester of `d4ce3c25`.

**How it showed.** With `dust_below = 500`, a cancelled invoice was paid 4.50, and that was never sent back.

**Cause.** `refund_late` took every small payment for dust.

**Fix.** It does so only if the books kept no receipt.

**Cost.** One query for a small late payment.

**Test.** `a_small_late_payment_that_is_no_dust_goes_back`, in [`late_refunds.rs`](../../crates/merchant/tests/service/late_refunds.rs).
