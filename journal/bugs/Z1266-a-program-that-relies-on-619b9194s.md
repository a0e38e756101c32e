# Z1266: A program that relies on 619b9194's README stops for good after one expired payment

> 2027-01-09, `619b9194`. Rank 3. **Partly fixed.**

**Found by** a model, as a tester of the fixes to `619b9194`.

**How it showed.** A program that began with `await wallet.sync()`, as the README did, failed at every start once a link had expired.

**Cause.** Since F35, a wallet signs a call-off only if its owner asks.

**Fix.** The README's program now cancels what is unwanted.

**Cost.** Nothing.

**What is left.** A program that was written for `619b9194` must make the same change, as the changelog says. To cancel for it would bring F35 back.

**Test.** The one marked Z1266, in `sdk/typescript/test/old-store.test.ts`, shows that.
