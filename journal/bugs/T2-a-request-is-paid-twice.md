# T2: a request from Receive was paid twice

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** Its link was paid, and opened again. The wallet paid again, with no warning.

**Cause.** The link had no reference, so it was no order.

**Fix.** Each request gets a random reference. A link that was made earlier has none, and cannot be told from one that is meant to be paid many times.

**Cost.** To pay one request twice takes **Pay another**. Its payee is not offered under **Paid before**, as no order's is.

**Test.** The one marked T2 in `crates/demo/tests/closed.test.js`, in Chromium against a real network.
