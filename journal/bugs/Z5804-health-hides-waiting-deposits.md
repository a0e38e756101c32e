# Z5804: `/health` is 200 while deposits wait for a screen that is down

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as tester.

**How it showed.** Deposits were not credited for 100 s, and nothing told of it.

**The cause.** No query could pick those that waited.

**The fix.** `/health` fails after a minute. The gauges `deposits_waiting` and `deposits_held` count them.

**What it cost.** One more indexed query for `/health`.

**Its test** is `health_fails_while_a_deposit_has_waited_a_minute`, in [`deposit_states.rs`](../../crates/merchant/tests/service/deposit_states.rs).
