# F22: A holder who gave its part for a dropped opening can sign no more payments

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** A holder gave its part for an opening that was dropped. It refused every later payment, and named no cure.

**Cause.** Its tally had moved to the new lane for good.

**Fix.** It goes back to the old lane once a draft's proof shows that the lane has spent past the opening's base, so that the opening can never be certified. Until then it says to finish the opening, since a payment could meet that and be held.

**Cost.** Nothing.

**Test.** `a_holder_signs_again_once_its_dropped_opening_can_no_longer_be_certified`, in `crates/client/tests/sdk/funds.rs`.
