# F10: a TypeScript feed that connected late missed payments, with no gap

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** `subscribe` began with no cursor while its gateway restarted. A payment from that time never showed.

**Cause.** Each try began at its own "now".

**Fix.** After a failure with no cursor, the first event has a gap. We did not go on from `oldest`, since the subscriber would take old payments for new.

**Cost.** If the first gateway is down, there is a gap though another may have shown everything.

**Test.** The one marked F10 in `sdk/typescript/test/hostile.test.ts`.
