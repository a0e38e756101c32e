# Z5800: Any customer can skip the screen

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** three models, as testers (also Z5000 and Z5603).

**How it showed.** A customer withdrew one unit to their own address. Any payment from there with a refund's reference was then credited, at any size, and the screen was not asked.

**The cause.** Deposits were credited in five places. The two for returned withdrawals did not know of the screen.

**The fix.** A return is a deposit like any other, and has [the states](../decisions/states-of-deposits.md) of one.

**What it cost.** A return waits for the screen.

**Its test** is `what_is_shaped_like_the_refund_of_a_withdrawal_is_screened_too`, in [`deposit_states.rs`](../../crates/merchant/tests/service/deposit_states.rs).
