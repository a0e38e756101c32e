# T6: a phone with no signal could not show its code again

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** After **Done**, or when the signal went as **Pay** was pressed, every button needed a connection.

**Cause.** The page offered the code only before signing.

**Fix.** The payment's screen offers the same code, if it was signed for a till or is for the last till that was scanned.

**Cost.** Nothing.

**Test.** The two marked T6 in `crates/demo/tests/counter.test.js`, in Chromium against a real network.
