# Z5810: A held deposit is spent

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as tester.

**How it showed.** It funded another customer's withdrawal, and its own refund then awaited funds. A sweep also took one.

**The cause.** A run could spend all that a quorum said was credited.

**The fix.** The totals keep what is `withheld`, which only its own refund can take. With a screen, a payment that the books have yet to record is not spent either, since it may be such a deposit.

**What it cost.** With a screen, a refill is spent only once a feed has shown it.

**Its test** is `a_deposit_that_waits_or_is_held_funds_only_its_own_refund`, in [`deposit_states.rs`](../../crates/merchant/tests/service/deposit_states.rs).
