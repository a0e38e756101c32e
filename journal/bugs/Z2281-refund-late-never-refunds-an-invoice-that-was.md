# Z2281: `refund_late` never refunds an invoice that was cancelled during an outage

> 2027-01-09, `ca34c403`. Rank 3. **Open.**

A model found it, as a tester of real processes.

**How it showed.** The gateway is away for the 3 s of a cancellation, and the price comes later.

**The cause.** The fix of Z2019 brought it. By reading, only the request to cancel calls `judge_cancellation`.

That fix stays, since to refund a punctual payment was worse. [Its script](../../check/open-bugs/services/z2281_cancelled_in_an_outage_is_never_refunded.py) is run by hand. CI has no test of it.
