# Z2123: With little spare processor time, `lantern finish` on thousands of beaten rows stalls its gateway for a minute

> 2027-01-09, `aade21d3`. Rank 2. **Fixed.**

A model found it, as a tester of real processes.

**How it showed.** Another folder has taken the slots of a payout of 4,000 rows. Strangers' payments took 37 to 68 s.

**The cause.** A lookup asked every silent validator again each 100 ms, and each question cost that validator a batch's hashes and the gateway a check. Nothing withdrew those once the lookup had ended. So slow answers bred more questions, and votes waited on the link behind the answers.

**The fix.** [`owed.rs`](../../crates/gateway-rules/src/owed.rs) notes what each validator owes. One that is behind is asked for no new receipt, and none is asked the same within a second. While nobody has denied a receipt, two more are asked at a time, and not all. [The decision](../decisions/one-supplier.md#lookups) has the rest.

**What it cost.** A receipt that the first validators withhold takes one more wait for each two that do.

**Tests.** `validators_that_are_slow_with_receipts_are_not_asked_faster_than_they_answer` got `unavailable` after 103 receipts without the fix.
The script, which `806db036` has in `check/open-bugs/wallets`, showed a wait of 58.8 s there. With the fix it showed none. Each ran once.
