# Z1020: withdrawals ended `confirmed`, and their receipts were 404 for good

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** The service was paused for 35 s under 1,000 withdrawals, with no indexer. 937 had no receipt.

**Cause.** Learning fetched only the last receipt of each run, which confirms the rest. The books stored a receipt only in the write that decided its slot.

**Fix.** Learning fetches the whole run's receipts. The books note each slot that is confirmed without its own, and those are asked for every 5 s. So is any that a caller wants, which mends older books too. If nobody shows it, the answer is 503.

**Cost.** One request for each transfer that is learned from a gateway, and one look-up for each run.

**Test.** `every_payout_of_a_run_that_is_learned_has_its_receipt` and the one after it, in [`losses.rs`](../../crates/cli/tests/merchant/losses.rs).
