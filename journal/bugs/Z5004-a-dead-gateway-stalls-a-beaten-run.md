# Z5004: Beside a dead gateway, payouts stop for 30 s once another copy of the key takes a slot

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as a tester.

**How it shows.** One of two gateways is dead. Another copy of the key takes a slot as a run leaves.
The treasury then takes 30.1 s, against 0.3 s with both gateways up. `lantern payout` takes 15.4 s, against 0.6 s.
Run s4 met this by chance. Payouts that were certified stayed `signed`, and nothing new was signed for 28 s.

**Cause, as read.** `pay_run` in `crates/client/src/client/stream.rs` asks for the proof only once `send_with_retries` has ended.
That ends when every gateway has refused, or at the timeout. A dead gateway never refuses.

**Fix.** At the first `conflict`, the first open transfer is sent alone, beside the stream, and so on until one is proved beaten or contested. To stop the stream there instead would let a liar slow a run to one transfer at a time.

**Cost.** A gateway that cries `conflict` has some transfers sent twice. In the bug's script the treasury and `lantern payout` now take 0.6 s and 0.7 s, with the gateway dead or not.

**Test.** `a_run_learns_that_it_was_beaten_beside_a_dead_gateway`, in `crates/client/tests/sdk/waiting.rs`.
