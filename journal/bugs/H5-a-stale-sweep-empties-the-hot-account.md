# H5: A stale sweep jams, and then empties the hot account

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** An automatic sweep waited for the next run, and an older payout was approved meanwhile. The sweep then lacked funds, barred any other, and at last left 100 in place of 20,000. A restore dropped such a sweep, so its id got 404.

**Cause.** Its amount was fixed when it was stored, and never looked at again.

**Fix.** An automatic sweep that would leave less than `sweep_down_to` is cancelled when its turn comes, or if it awaits funds, and a new one is worked out. So a restore can safely bring one back.
Storing a sweep only as it is signed was rejected: under load it would never fit in a capped run.

**Cost.** A `payout.cancelled` event.

**Test.** `a_sweep_that_an_older_payout_has_passed_is_worked_out_again`, in [`treasury.rs`](../../crates/merchant/tests/service/treasury.rs), and `a_restore_keeps_an_automatic_sweep_that_is_not_signed_yet`, in [`periods.rs`](../../crates/merchant/tests/service/periods.rs).
