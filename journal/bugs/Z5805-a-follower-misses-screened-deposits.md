# Z5805: With a screen, a follower of `payments?after=` misses deposits

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as tester.

**How it showed.** A deposit was listed with no `customer`, and gained it later under its old `number`. A follower credited 0 of 300.

**The cause.** The row changed in place.

**The fix.** It gets a new `number` when it is credited. Receipts and comparisons with a quorum go by `first_number`, which stays.

**What it cost.** One more index on payments.

**Its test** is `a_follower_sees_each_deposit_once_it_is_credited`, in [`deposit_states.rs`](../../crates/merchant/tests/service/deposit_states.rs).
