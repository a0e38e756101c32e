# Z5807: An allowed deposit is stranded

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as tester.

**How it showed.** The screen allowed it while its refund was pending, and the refund was cancelled. It was neither credited nor held.

**The cause.** The yes was dropped, and the cursor moved on.

**The fix.** A deposit that waits cannot be refunded. If one has a refund from before it was a deposit, or from 0.3.0, a yes holds it, and it can be released once that refund is cancelled.

**What it cost.** A refund waits for the verdict. It needed the screen anyway.

**Its test** is `a_deposit_whose_refund_is_cancelled_can_still_be_released`, in [`deposit_states.rs`](../../crates/merchant/tests/service/deposit_states.rs).
