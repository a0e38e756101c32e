# Z1831: `thaw --lost-device` called a poor account frozen

> 2027-01-09, `8c27150a`. Rank 3. **Fixed.**

**Found by** a model, as a tester of `8c27150a`.

**How it showed.** With 9.00 and a reserve of 5.00, it answered `contested`.

**Cause.** Every failure to open a lane was taken for a contest.

**Fix.** With no contest, the code is `insufficient_funds`.

**Cost.** Nothing.

**Test.** `an_account_that_cannot_afford_a_lane_is_not_called_frozen`, in `crates/client/tests/sdk/thawing.rs`.
