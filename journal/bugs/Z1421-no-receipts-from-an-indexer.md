# Z1421: Payouts that were learned from an indexer had no receipts

> 2027-01-09, `d4ce3c25`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `d4ce3c25`.

**How it showed.** Of 2,500 payouts that were learned from an indexer, 974 had no receipt.

**Cause.** A page that ends within a run confirms the rest of it. The next page's receipts were dropped, since their slots were no news.

**Fix.** The books note such slots, and take their receipts whenever they come. See [Z1020](Z1020-payouts-without-receipts.md).

**Cost.** One look-up for each run.

**Test.** `a_receipt_that_is_withheld_while_its_run_is_learned_is_not_denied`, in [`losses.rs`](../../crates/cli/tests/merchant/losses.rs), has a payout that is confirmed before its receipt comes.
