# F2: A holder counts a dropped request as spent, and refuses funded payments

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** A holder gave its part for 900.00, which was dropped. It refused 500.00 of 991.00 from then on.

**Cause.** It took the greater of the proof's `debited` and its own tally, which counted the dropped request.

**Fix.** If over `f` witnesses give the same `debited` for the slot, that is exact. The tally serves only if they differ.

**Cost.** Nothing.

**Test.** `a_holder_does_not_count_a_request_that_was_dropped`, in `crates/client/tests/sdk/funds.rs`.
