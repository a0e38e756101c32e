# F8: TypeScript said `beaten` at every run, for an order whose lane was closed

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** A payment timed out, and another device opened a lane. Each new process failed to pay that order, and listed it as pending.

**Cause.** Closed lanes were known only in memory, so `pay` resumed the dead transfer, and reported its end.

**Fix.** A read stores which claims are void, and `pay` goes on to a new transfer if the one that it resumed is.

**Cost.** One small record for each void payment.

**Test.** The one marked F8 in `sdk/typescript/test/closed-lanes.test.ts`.
