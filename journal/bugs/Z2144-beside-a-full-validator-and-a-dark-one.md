# Z2144: Beside a full validator and a dark one, a gateway calls a settled payment `pending` for minutes

> 2027-01-09, `aade21d3`. Rank 2. **Open.**

A model found it, as a tester of real processes.

**How it showed.** The network is quiet. It shows in about half of its runs.

**The cause.** By reading, `Busy` counts as no reply, so the pool never looks the slot up.

Nobody has tried to fix it. [Its script](../../check/open-bugs/validators/z2144_a_settled_payment_stays_pending.py) is run by hand. CI has no test of it.
