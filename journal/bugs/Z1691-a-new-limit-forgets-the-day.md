# Z1691: After an upgrade, or when `per_day` was first set, two limits passed around midnight

> 2027-01-09, `d4ce3c25`. Rank 3. **Fixed.**

**Found by** a model, as a tester of the merchant fixes that followed `d4ce3c25`.

**How it showed.** `619b9194`, or a service with no limit, sent the whole limit at 23:50. This build sent it again at 00:10, with no approval.

**Cause.** The sum of the last 24 hours began empty, and went stale while there was no limit.

**Fix.** Books that lack that sum work it out from their payouts. A start with no limit deletes it.

**Cost.** The first start with a limit reads a day's payouts.

**Test.** `a_daily_limit_counts_what_was_paid_before_it_was_set`, in [`guards.rs`](../../crates/merchant/tests/service/guards.rs).
