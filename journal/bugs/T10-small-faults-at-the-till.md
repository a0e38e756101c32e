# T10: small faults in the wallet and the till

> 2027-01-09, `619b9194`. Rank 3. **Partly fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** The till blamed another wallet for a code that its payer had cancelled, and took a payment from the shop to itself. The wallet offered to pay a till's sale a second time. A notice could not be dismissed, and `/wallet` with no last slash was a bare 404.

**Cause.** Each case had been overlooked.

**Fix.** The first three are mended, and `/wallet` redirects. A notice still goes only once its payment has been opened: the same mark makes the wallet ask before it repeats that payment.

**Cost.** Nothing.

**Test.** In `sdk/typescript/test/counter.test.ts`, the one for a slot that went to another. The offer is checked in the one marked T9 in `crates/demo/tests/counter.test.js`, in Chromium against a real network, and the redirect in `closed.test.js` beside it.
