# Z5812: A refused or cancelled refund raises no event

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as tester.

**How it showed.** The 503 said to wait for `payout.cancelled`, which never came.

**The cause.** That event left out refunds.

**The fix.** It is raised for them too.

**What it cost.** Nothing.

**Its test** is `a_refund_that_is_cancelled_has_its_event`, in [`deposit_states.rs`](../../crates/merchant/tests/service/deposit_states.rs).
