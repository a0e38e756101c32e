# U22: `/health` stayed well while payouts were deadlocked

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model that listed the limits which the documents of `619b9194` admitted.

**How it showed.** A customer was never paid, and `/health` said ok.

**Cause.** It left out what closed lanes hold, since nobody can end a deadlock, and it would have failed for ever.

**Fix.** It counts each such payout until an operator dismisses it.

**Cost.** It also fails for the seconds that an ordinary thaw holds a payout.

**Test.** `a_deadlock_holds_its_run_and_the_treasury_pays_on_with_its_depth`, in [`treasury_lanes.rs`](../../crates/cli/tests/treasury_lanes.rs).
