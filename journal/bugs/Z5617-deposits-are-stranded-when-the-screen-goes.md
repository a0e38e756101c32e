# Z5617: Waiting deposits are stranded when the screen is removed

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** two models, as testers (also Z5001).

**How it showed.** The screen was down, and the operator removed it. A deposit that had waited got no event, `release` said "not held", and `/health` was 200.

**The cause.** Waiting was no state, but the lack of a customer and of a mark. The one task that looked for that ended at once if there was no screen.

**The fix.** One task serves payouts and deposits, and with no screen lets both go on. The migration finds those that 0.3.0 stranded.

**What it cost.** Nothing.

**Its test** is `once_the_screen_is_removed_what_waited_goes_on_and_what_was_held_can_be_released`, in [`deposit_states.rs`](../../crates/merchant/tests/service/deposit_states.rs).
