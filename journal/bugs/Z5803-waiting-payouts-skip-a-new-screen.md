# Z5803: Waiting withdrawals skip a new screen

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** two models, as testers (also Z5602).

**How it showed.** One withdrawal awaited funds, and one waited in a halt. The operator added a screen that refused all. Both were paid.

**The cause.** No yes was stored. A payout was taken to have passed if it had been in certain statuses.

**The fix.** A payout's `screening` holds the verdict, and `divert_unscreened` stands before every signature, that of a planned run too.

**What it cost.** Payouts that are unsigned at the upgrade are asked about again. If the screen refuses one that another instance had planned just before it was added, payouts wait until that instance gives up its plan, in a halt, or is retired.

**Its test** is `what_waited_before_there_was_a_screen_needs_its_yes`, in [`deposit_states.rs`](../../crates/merchant/tests/service/deposit_states.rs).
