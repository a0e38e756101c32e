# U30: A stolen key could take two days' limits around midnight

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

A model that tested `619b9194` listed it, from the limits that the documents admitted. 

**Cause.** `per_day` began again at midnight in UTC.

**Fix.** It also holds over the last 24 hours, which the books sum in spans of ten minutes. Summing the payouts themselves in each write was rejected, since a busy day has millions.
Refunds still have no limit unless one is set: they go only to their payers.

**Cost.** With a daily limit, each write of payouts reads and stores one small row. What was paid before midnight and before the upgrade does not count.

**Test.** `the_daily_limit_does_not_start_again_at_midnight`, in [`guards.rs`](../../crates/merchant/tests/service/guards.rs).
