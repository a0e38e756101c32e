# Z1033: A slow clock at a start misdates payments for good, and a late payment pays its invoice

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** The service started with its clock an hour slow. A payment that was 4 s late paid its invoice, and a deposit joined a period that had been given out.

**Cause.** A payment was dated by the earlier of its batch and the service's clock.

**Fix.** Payments and payouts are dated by their batches alone, and none is recorded before it was made, or [in a closed period](H2-a-period-under-dated-recorded-changes.md).
A floor at the last write's time would not have done, since that was before the deadline.

**Cost.** A payer whose gateway's clock is fast is late by that much sooner.

**Test.** `a_slow_clock_makes_no_payment_punctual`, in [`periods.rs`](../../crates/merchant/tests/service/periods.rs).
