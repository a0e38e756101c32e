# Z5801: An ended statement changes

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** two models, as testers (also Z5002).

**How it showed.** A `payment` line became a `deposit` when it was released or allowed late. A new `[cold]` account turned old `refill` lines into `payment`.

**The cause.** Lines were worked out from today's row and settings.

**The fix.** A payment's line is fixed when it is recorded, and the send log has its type and its order. A later credit adds a reversal and a `deposit` line, under its own date.

**What it cost.** A screened deposit has three lines.

**Its test** is `an_ended_statement_outlasts_a_release_a_late_yes_a_new_cold_account_and_a_restore`, in [`deposit_states.rs`](../../crates/merchant/tests/service/deposit_states.rs).
