# Z5204: The browser wallet cannot leave a stolen key while a payment has timed out

> 2027-01-10, `6b8a55a2`. Rank 2. **Fixed.**

**Found by** a model, as a tester of the clients.

**How it showed.** "My key was stolen" replaced the wallet, and moved nothing. It said to send or cancel a payment that the new wallet did not show. A code for a till that nobody scanned did the same.

**Cause.** `moveAll` failed with `blocked` behind any payment that waits for its payer.

**Fix.** `moveAll` cancels such payments, and the browser wallet says so before, and says how each ended after. Its message of failure now wraps.
To have the payer end them first would leave the money with the thief meanwhile, and would not free a browser that is already stuck. This does, at its next sweep.

**Cost.** Each such payment delays the move by over 2 s. A program's `moveAll` now cancels where it used to fail.

**Test.** Two in `moving.test.ts`, of which one drives the browser.
