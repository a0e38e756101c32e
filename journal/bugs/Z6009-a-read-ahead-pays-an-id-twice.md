# Z6009: A read that was made ahead pays an id twice

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model that reviewed the code. A tester then showed it, as Z7020.

**How it showed.** In the test a phone prepared. A laptop thawed, and paid the id on a true word. The phone then paid it from what the closed lane held.

**Cause.** A glance was denied to ids for just this reason, and a read that is seconds old was not.

**Fix.** Only a read that begins after the call serves a payment that has a key.

**Cost.** A link for one order, or an id, takes a read after the tap, as in 0.2.0. `prepare` now only spares it the history. Every payment from Python has an id.

**Test.** `after_a_read_that_was_made_ahead_a_closed_lane_does_not_pay_an_id_again`, in `client/tests/sdk/ahead.rs`.

**TypeScript** had it too, within 2 s of `prepare`. An order now always reads, which costs the browser wallet one round trip at a checkout. See "an order is not paid on a read from before its lane was closed", in `turns.test.ts`.
