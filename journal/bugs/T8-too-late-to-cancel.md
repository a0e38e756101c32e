# T8: Cancel seemed to do nothing, and then said only Paid

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** With validators paused, **Keep trying** stayed for 7 s after **Cancel**. An ordinary "Paid" followed.

**Cause.** The page redrew only when the call ended, and forgot that the payer had cancelled.

**Fix.** It says "Cancelling" at once, and remembers the wish. If the payment wins, it says that it was too late to cancel.

**Cost.** Nothing.

**Test.** The one marked T8 in `crates/demo/tests/counter.test.js`, in Chromium against a real network.
