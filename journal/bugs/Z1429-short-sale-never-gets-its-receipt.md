# Z1429: A sale on a short receipt never got its full one

> 2027-01-09, `d4ce3c25`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `d4ce3c25`.

**How it showed.** A shop was offline until validators had pruned a sale. Its second indexer had the receipt, and was never asked.

**Cause.** The sums agreed, so no search began.

**Fix.** The books note each such sale, and every gateway and indexer is asked for its receipt until one shows it. If none has it, the books still have no proof of that sale.

**Cost.** A request to each source for each such sale, at most every 5 s.

**Test.** `a_sale_on_a_short_receipt_gets_its_own_though_no_feed_shows_it`, in [`replays.rs`](../../crates/merchant/tests/service/replays.rs).
