# H7: A statement looks whole while the service knows that payments are missing

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** A statement closed at 10.00 while `missing` was 500.00.

**Cause.** It asked only whether the books had been compared with a quorum, and not whether they agreed.

**Fix.** While anything is missing, a statement by `dated=made` gets `catching_up`, unless its period ended before the last comparison that agreed.
A line for the missing sum was rejected: it would have no date, and an importer would count it twice.

**Cost.** Until the payment is found or given up, later periods can be had only by `dated=recorded`.

**Test.** `no_statement_is_given_of_a_period_that_a_missing_payment_may_be_in`, in [`periods.rs`](../../crates/merchant/tests/service/periods.rs).
