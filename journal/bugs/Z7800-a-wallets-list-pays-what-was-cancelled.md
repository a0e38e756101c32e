# Z7800: A wallet's list that began before a cancel pays the cancelled id

> 2027-01-10, `8526e44a`. Rank 1. **Fixed.**

**Found by** a model, as it looked for twins of [Z7751](Z7751-a-running-call-pays-what-was-cancelled.md). It was shown against a fake committee, and not on real processes.

**How it showed.** `pay_all` began with `a` pending. Another `Wallet` on the folder cancelled `a`. The list then found the id free, and paid it.

**Cause.** The wallet always told the rules that nothing was called off. That held only for a call that was waiting for the very row.

**Fix.** A call notes the last slot that has given up its id. Where it would sign, it ends as `beaten` if a later, cancelled row had one of its ids. That is read from the outbox, so it holds between processes. A list then signs no more of its rows until it is repeated.
A row of a closed lane that becomes void after a later row has given up its id is not noticed.

**Cost.** One more look at the outbox for each call that has an id. It was not timed.

**Test.** `a_wallets_list_that_began_before_the_answer_does_not_pay`, in `crates/client/tests/sdk/cancelled.rs`.
