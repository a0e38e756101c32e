# T9: the till refused `4,50`

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** It is also Q8. Many keypads have only a comma.

**Cause.** The till had an input of its own.

**Fix.** It uses the wallet's field.

**Cost.** Nothing.

**Test.** The one marked T9 in `crates/demo/tests/counter.test.js`, in Chromium against a real network.
