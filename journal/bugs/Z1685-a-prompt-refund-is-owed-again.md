# Z1685: With a slow clock, a refunded double payment was still called owed

> 2027-01-09, `d4ce3c25`. Rank 2. **Fixed.**

**Found by** a model, as a tester of the merchant fixes that followed `d4ce3c25`.

**How it showed.** The service's clock was 1.5 s slow. An invoice was paid twice, and the second payment was returned at once. The checkout page and the dashboard still offered it.

**Cause.** Since the fix of Z1033, payments have the network's dates, while a refund had the local clock's. So the refund seemed to come before the first payment, and out of the price.

**Fix.** A refund is dated no earlier than the latest payment that its invoice has.

**Cost.** Asking for a refund reads its invoice's payments. By a slow clock, its `confirmed_at` can be before its `created_at`.

**Test.** `a_slow_clock_does_not_make_a_refunded_double_payment_owed_again`, in [`periods.rs`](../../crates/merchant/tests/service/periods.rs).
