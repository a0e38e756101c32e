# Z7701: While the treasury is `learning`, `/health` blames the books for a deposit that waits for the screen

> 2027-01-10, `7632d766`. Rank 3. **Fixed.**

**Found by** a model, by reading.

**The cause.** It asked whether the books lack any transfer, and not whether one could be this deposit's refund ([Z7073](Z7073-a-pruned-receipt-stops-screened-deposits.md)).

**The fix.** It judges each deposit by the time that the verdicts go by, and gives either reason or both. That costs one more query.

**Tested by** `health_says_what_each_deposit_waits_for`, in [`deposit_states.rs`](../../crates/merchant/tests/service/deposit_states.rs), which failed without the fix.
