# Z1262: A feed whose only gateway is slow to connect misses a payment, with no gap

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of the fixes to `619b9194`.

**How it showed.** A feed with no cursor took 4 s to connect. A payment of that time was never shown, and no event had `gap`.

**Cause.** Only a failure counted as a late start.

**Fix.** So does a connection that takes over a second.

**Cost.** A slow link gives a gap that may hide nothing. "Now" still means up to a second after the call.

**Test.** The one marked Z1262 in `sdk/typescript/test/hostile.test.ts`.
