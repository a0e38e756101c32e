# Z5004: Beside a dead gateway, payouts stop for 30 s once another copy of the key takes a slot

> 2027-01-10, `6b8a55a2`. Rank 3. **Open.**

**Found by** a model, as a tester.

**How it shows.** One of two gateways is dead. Another copy of the key takes a slot as a run leaves.
The treasury then takes 30.1 s, against 0.3 s with both gateways up. `lantern payout` takes 15.4 s, against 0.6 s.
Run s4 met this by chance. Payouts that were certified stayed `signed`, and nothing new was signed for 28 s.

**Cause, as read.** `pay_run` in `crates/client/src/client/stream.rs` asks for the proof only once `send_with_retries` has ended.
That ends when every gateway has refused, or at the timeout. A dead gateway never refuses.

**What might mend it.** At the first `conflict`, send that transfer alone, beside the stream.

No fix has been tried. **The test** is [its script](../../check/open-bugs/validators/z5004_a_dead_gateway_stalls_a_beaten_run.py), which is expected to show it.
