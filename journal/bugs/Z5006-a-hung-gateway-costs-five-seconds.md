# Z5006: One hung gateway costs each payment 4 to 6 s, if the account is on two devices

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as a tester.

**How it shows.** Two devices take turns, and never overlap. One of two gateways is paused. Each `lantern pay` takes 4 s, against 0.4 s.
Each TypeScript payment takes 5 to 6 s, as does a restored wallet's first. TypeScript's `cancel` took 18 s of its 20.

**Cause, as read.** A wallet that sees another copy's slots asks every gateway for locks, and waits for the silent one. In TypeScript that is `Client.locks` in `src/client.ts`.

**Fix.** Half a second after one gateway has answered, a look gives up on any whose pulse is overdue, in Rust and TypeScript.

A first draft gave up on any that *ails*. But a gateway with no quorum ails too, and it is the likeliest to show a lock that only a few validators hold. So only silence counts. The time runs from the first answer, or a stall of the wallet's own link would leave a liar's answer as the whole look.

**Cost.** An honest gateway that answers neither the look nor a pulse for that long is not heard, where it had up to 5 s. If only it could show a lock, the wallet signs a rival.
In the bug's script, on a busy machine, `lantern pay` takes 0.7 s and TypeScript 1.3 s. A new TypeScript client cannot time a connection, so it allows a pulse a whole second.

**Test.** `a_look_waits_for_a_slow_gateway_and_not_for_a_hung_one`, in `crates/client/tests/sdk/waiting.rs`, and two in `sdk/typescript/test/pulses.test.ts`.
