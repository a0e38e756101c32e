# Z1268: a link said "Nothing was paid" after the rest of its invoice was paid

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `4299d544`.

**How it showed.** A friend paid 3 of 10, and the payment of the other 7 timed out. The shop cancelled the invoice. Its link then said "Nothing was paid", even after the 7 had gone.

**Cause.** The page matched earlier payments by the link's amount, or by what an open invoice had due.

**Fix.** Before it refuses a link, the page looks for payments of any amount with that recipient and reference. It shows one that is unfinished, or says in the refusal how much was paid.

**Cost.** None.

**Test.** The one marked Z1268 in `crates/demo/tests/closed.test.js`, in Chromium against a real network.
