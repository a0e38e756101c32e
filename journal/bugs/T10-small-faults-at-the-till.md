# T10: small faults in the wallet and the till

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** The till blamed another wallet for a code that its payer had cancelled, and took a payment from the shop to itself. The wallet offered to pay a till's sale a second time. A notice could not be dismissed, and `/wallet` with no last slash was a bare 404.

**Cause.** Each case had been overlooked.

**Fix.** The first three are mended, and `/wallet` redirects. The notice of a payment that has ended can be dismissed. That has a mark of its own, so the wallet still asks before it repeats the payment.

**Cost.** Nothing.

**Test.** In `sdk/typescript/test/counter.test.ts`, the one for a slot that went to another. The offer is checked in the one marked T9 in `crates/demo/tests/counter.test.js`, in Chromium against a real network, and the redirect in `closed.test.js` beside it. The notice's is marked T10, in `sdk/typescript/test/browser-till.test.ts`.
