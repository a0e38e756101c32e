# Z5802: A restore of the books, or one kill, loses `deposit.held`

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** two models, as testers (also Z5003).

**How it showed.** A deposit was held after the backup. After the restore it was still held, with no event and no webhook.

**The cause.** The event was raised where the screen answered. A restore brought back only the mark.

**The fix.** A write and a restore both only set marks. One function then works out the state, and raises the events of each change.

**What it cost.** Nothing.

**Its test** is `a_restore_brings_back_each_state_with_its_events`, in [`deposit_states.rs`](../../crates/merchant/tests/service/deposit_states.rs).
