# Z1434: A follower of the payouts got 404 once its last one was resolved

> 2027-01-09, `d4ce3c25`. Rank 3. **Fixed.**

**Found by** a model, as a tester of `d4ce3c25`.

**How it showed.** A caller followed the payouts from a discovered one. Once its twin was resolved as paid, the next page got 404 for good.

**Cause.** Resolving deletes that row, which held the caller's place.

**Fix.** The books keep the place of each payout that they delete. An id that a restore has dropped still gets 404.

**Cost.** One row for each.

**Test.** `a_list_goes_on_after_a_discovered_payout_that_has_been_resolved`, in [`replays.rs`](../../crates/merchant/tests/service/replays.rs).
