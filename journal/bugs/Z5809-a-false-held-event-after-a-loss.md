# Z5809: Credited deposits are announced as `deposit.held`

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as tester.

**How it showed.** A link was newer than the backup, and was asked for again after a loss. Its deposits, which the screen had allowed, raised `deposit.held`.

**The cause.** The screen's task had passed them with its cursor, so the link held them unasked.

**The fix.** They become `waiting`, and the task has no cursor.

**What it cost.** Nothing. If the screen has changed its mind since, its new word counts, since the old one is lost.

**Its test** is `the_deposits_of_a_link_that_was_lost_are_put_to_the_screen_again`, in [`deposit_states.rs`](../../crates/merchant/tests/service/deposit_states.rs).
