# Z1263: a repeat's `needsShop` was ignored

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

**Found by** a model, as a tester of `4299d544`.

**How it showed.** With the shop silent, `payLink` sent a payment that was first tried with `needsShop: false`. The other way round, the payment stayed pending.

**Cause.** Only the terms that were stored with the claim were consulted.

**Fix.** A call that names a shop goes by its own `needsShop`. `resend` and `sync` name none, and go by the stored one.

**Cost.** None.

**Test.** The one marked Z1263 in `sdk/typescript/test/given-up.test.ts`.
