# Z1931: One payout's lost receipt kept older ones from being fetched

> 2027-01-09, `8c27150a`. Rank 3. **Fixed.**

**Found by** a model, as a tester of `d4ce3c25`, by reading. The test below confirmed it.

**How it showed.** Payouts that a later receipt had confirmed never got their own, though a source had them.

**Cause.** Each round began with the newest, and ended at its first failure.

**Fix.** The next round goes on below that failure.
The tester also noted that the list is not in the send log. That was left: after a restore, a request for such a receipt fetches it, and says that it is to come if nobody has it.

**Cost.** None.

**Test.** `a_receipt_that_nobody_has_keeps_no_older_one_from_being_fetched`, in [`searches.rs`](../../crates/merchant/tests/service/searches.rs).
