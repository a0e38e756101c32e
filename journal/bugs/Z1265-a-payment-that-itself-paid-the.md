# Z1265: A payment that itself paid the invoice is shown as "No longer wanted"

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

**Found by** a model, as a tester of the fixes to `619b9194`.

**How it showed.** A payment was certified, and its gateway was lost. The page said "No longer wanted", and to cancel it.

**Cause.** The shop's `paid` was shown as a refusal, though this very payment may have caused it.

**Fix.** The page says "Not confirmed yet", and that the invoice is paid, perhaps by this payment.

**Cost.** It says so too when someone else has paid, since it cannot tell.

**Test.** The one marked Z1265 in `sdk/typescript/test/browser-till.test.ts`.
