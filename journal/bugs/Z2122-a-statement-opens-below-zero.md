# Z2122: A statement opens below zero, if the account had sent money before `init`

> 2027-01-09, `aade21d3`. Rank 3. **Open.**

**Found by** a model, as a tester of the clients.

**How it shows.** An account is paid 2,000.00 and stakes 1,275.00, and then a service starts on it. Its statement opens with -1275.00, even for a month before the account existed. Balances from after `init` are right.

**Cause.** Old payments that a feed shows leave the opening, and get dated lines. What was sent before `init` is only a sum, which stays at the beginning of time.

**Fix.** None was tried. The books have no dates for those transfers. A line for their sum at `opened_at` would still be wrong between their true dates and then, and would change a period that has been given out ([H2](H2-a-period-under-dated-recorded-changes.md)).

**Test.** `a_statement_opens_with_nothing_though_the_account_had_sent_money_before_the_books`, in [`periods.rs`](../../crates/merchant/tests/service/periods.rs), is expected to fail.
