# Z1074: a payout's advice led to paying a cancelled row twice

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of the fixes to `619b9194`.

**How it showed.** A payout said to pay its cancelled row under a new id. Its next run paid that row too.

**Cause.** One advice served a beaten row, which keeps its key, and a cancelled one, which frees it.

**Fix.** A cancelled row has its own: run the payout again to pay it. Keeping its key would stop anyone from mending a cancelled row in its place.

**Cost.** Whoever pays the row under a new id all the same, and then runs the payout, pays it twice.

**Test.** `a_payout_says_that_its_next_run_pays_a_cancelled_row`, in `crates/cli/tests/payouts.rs`.
