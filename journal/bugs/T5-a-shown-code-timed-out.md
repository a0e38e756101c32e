# T5: a payment that the till had taken was said to have timed out

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** After **I have no signal** and the till's "Paid", the phone said to send it again or cancel it.

**Cause.** A code for a till looked like any payment that waits.

**Fix.** `history()` marks it `isHandedOver`. The page says "Shown to the till", and that it is paid if the till said so.

**Cost.** Nothing.

**Test.** The one marked T5 in `crates/demo/tests/counter.test.js`, in Chromium against a real network.
