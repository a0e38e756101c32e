# Z2281: `refund_late` never refunds an invoice that was cancelled during an outage

> 2027-01-09, `ca34c403`. Rank 3. **Fixed.**

A model found it, as a tester of real processes.

**How it showed.** The gateway is away for the 3 s of a cancellation, and the price comes later.

**The cause.** The fix of Z2019 brought it. By reading, only the request to cancel calls `judge_cancellation`.

**The fix.** `late_refunds.rs` already follows each `invoice.expired`, from a cursor that a restore takes back. It now makes the read that a cancellation lacked, once a quorum answers, with one read for up to 1,000 events.
To look for such cancellations in each round of reconciling was rejected: no index finds them, so that would read them all every two seconds.

**Cost.** A price that comes before that read, or while money is missing then, still needs a person, since it may have been in time.

**Test.** `a_price_goes_back_though_its_invoice_was_cancelled_in_an_outage`, in [`late_refunds.rs`](../../crates/merchant/tests/service/late_refunds.rs).
