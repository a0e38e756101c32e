# Z1074: a payout's advice led to paying a cancelled row twice

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of the fixes to `619b9194`.

**How it showed.** A payout said to pay its cancelled row under a new id. Its next run paid that row too.

**Cause.** A call-off frees the row's key, and nothing tied the new id to the row.

**Fix.** New advice alone was tried first, and left the trap. Now a payout that has begun signs no row whose recipient has since been paid that amount by another transfer, without `--not-paid-before`. Keeping the key would stop anyone from mending a cancelled row in its place.

**Cost.** A row that is added later, and happens to repeat another payment, needs that word too.

**Test.** `a_cancelled_row_that_was_paid_under_a_new_id_is_not_paid_by_the_next_run`, in `crates/cli/tests/payouts.rs`.
