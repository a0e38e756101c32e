# Y24: The list of events refuses `newest`, against the guide

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** `GET /v1/events?newest=true&limit=1` got 400.

**Cause.** That list had options of its own.

**Fix.** It takes both.

**Cost.** None.

**Test.** `events_are_listed_from_the_newest_and_up_to_a_limit`, in [`periods.rs`](../../crates/merchant/tests/service/periods.rs).
