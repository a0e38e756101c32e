# Z7160: While instances restart in turn to gain a screen, the old leader lets everything past it

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as tester, had it as a lead. Our test showed it.

**How it showed.** The leader had no `[screen]` yet. It let go each payout that a restarted instance had made wait, and credited deposits.

**The cause.** It could not tell a screen that had come from one that had gone.

**The fix.** The books note whether the instance that started last has a screen. If so, the others let nothing past.

**What it cost.** Payouts and deposits wait until the leader has restarted. If books from the time of a screen are restored under a running service that has none, they wait for a restart too, and `/health` fails.

**Its test** is `an_instance_that_has_yet_to_restart_lets_nothing_past_a_new_screen`, in [`deposit_states.rs`](../../crates/merchant/tests/service/deposit_states.rs).
