# Z1261: a cancelled payment was still sent while its shop was silent

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

**Found by** a model, as a tester of `4299d544`.

**How it showed.** The gateway and the shop went out of reach, and the payer cancelled. The gateway came back 8 s later, and the payment was made.

**Cause.** The retries looked for a cancel only after the shop's answer, and took a failure to ask as leave to go on.

**Fix.** They look for a cancel every 250 ms, apart from the shop. A shop's failure before a send no longer hides one either. A send within those 250 ms can still win, and `cancel` then says `confirmed`.

**Cost.** Four reads of the store a second while a payment is late.

**Test.** The one marked Z1261 in `sdk/typescript/test/given-up.test.ts`.
