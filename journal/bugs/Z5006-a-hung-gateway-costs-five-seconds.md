# Z5006: One hung gateway costs each payment 4 to 6 s, if the account is on two devices

> 2027-01-10, `6b8a55a2`. Rank 3. **Open.**

**Found by** a model, as a tester.

**How it shows.** Two devices take turns, and never overlap. One of two gateways is paused. Each `lantern pay` takes 4 s, against 0.4 s.
Each TypeScript payment takes 5 to 6 s, as does a restored wallet's first. TypeScript's `cancel` took 18 s of its 20.

**Cause, as read.** A wallet that sees another copy's slots asks every gateway for locks, and waits for the silent one. In TypeScript that is `Client.locks` in `src/client.ts`.

**What might mend it.** Do not wait for a gateway whose pulse has failed, if the read is not undecided.

No fix has been tried. **The test** is [its script](../../check/open-bugs/validators/z5006_a_hung_gateway_costs_five_seconds.py), which is expected to show it.
