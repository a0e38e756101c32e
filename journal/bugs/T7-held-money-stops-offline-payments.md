# T7: with money held, the wallet signed nothing offline, for a false reason

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** It said that it lacked past payments, and to try again in a moment, for ever.

**Cause.** Two doubts shared a message, and that screen had no way to give one's word.

**Fix.** Held money gets the message that `pay` gives. After either doubt, the screen offers the same check box as online.

**Cost.** Nothing.

**Test.** Those marked T7 in `sdk/typescript/test/counter.test.ts`, for held money, and in `sdk/typescript/test/browser-till.test.ts`, for the check box in Chromium. That one raises the doubt by a missing receipt.
