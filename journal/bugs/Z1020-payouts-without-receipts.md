# Z1020: withdrawals ended `confirmed`, and their receipts were 404 for good

> 2027-01-09, `619b9194`. Rank 2. **Partly fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** The service was paused for 35 s under 1,000 withdrawals, with no indexer. 937 had no receipt.

**Cause.** Learning fetched only the last receipt of each run, which confirms the rest. The books store a receipt only in the write that decides its slot.

**Fix.** Learning fetches the whole run's receipts, and records them in one write. If the source fails part way, or takes over a minute, the earlier payouts are still confirmed without receipts of their own. Payouts that lack one already do not get it.

**Cost.** One request for each transfer that is learned from a gateway, 16 at a time.

**Test.** `every_payout_of_a_run_that_is_learned_has_its_receipt`, in `crates/cli/tests/merchant/losses.rs`. The one after it shows what is left, and is expected to fail.
