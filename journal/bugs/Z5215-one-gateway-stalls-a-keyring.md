# Z5215: One hostile gateway holds a keyring's payments up for over 20 s

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as a tester.

- **Shows**: beside an honest gateway, it says `pending` on the stream, and then sits on each request. 8,000 payments take 22 to 29 s. If it only sits on them, they take 1 to 3 s.
- **Cause**, as read: `Run::refuse` in `client/stream.rs` takes each off the stream. `Payer::send` then sends 64 at a time, each to that same gateway first.

**Fix.** A refused transfer stays on the stream, which moves to the next gateway, while its payer also sends it alone. Whichever ends first counts. None is streamed again once its payer has gone.
To except `conflict`, as was proposed, would only have told the liar what to say. But a true rival must not be spread, so after that code the stream rests for 0.8 s, as long as any gateway has a transfer to itself. Its payer gets the proof meanwhile.

**Cost.** If thousands of accounts are contested at once, those that lack a proof after 0.8 s go to a second gateway. In the bug's script, with a debug build on a busy machine, 8,000 payments take 6.6 s, against 5.9 s if the gateway only sits.

**Test.** `what_one_gateway_refuses_a_keyring_streams_to_the_next`, in `crates/client/tests/sdk/waiting.rs`, with three codes.
