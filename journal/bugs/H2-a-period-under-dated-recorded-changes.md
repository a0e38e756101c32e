# H2: A period under `dated=recorded` changes after it has ended

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** An importer asked for each period as it ended. Asked later, the same period had up to 336 more deposits.

**Cause.** A write is dated when it begins, and shows when it commits.

**Fix.** A statement first *closes* its period, in a logged write of its own. That waits for any write under way, and every later one records at its end or after.
Merely taking the lock was rejected, since another instance's clock may be behind.

**Cost.** One write for each new period, and one look-up in each write that records transfers. If a clock that is far ahead closes a period, records bear its end as their time until that has passed.

**Test.** `a_recorded_period_that_has_been_given_out_never_changes`, in [`periods.rs`](../../crates/merchant/tests/service/periods.rs).
