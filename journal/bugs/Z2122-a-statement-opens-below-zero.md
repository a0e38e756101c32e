# Z2122: A statement opens below zero, if the account had sent money before `init`

> 2027-01-09, `aade21d3`. Rank 3. **Fixed.**

**Found by** a model, as a tester of the clients.

**How it shows.** An account is paid 2,000.00 and stakes 1,275.00, and then a service starts on it. Its statement opens with -1275.00, even for a month before the account existed. Balances from after `init` are right.

**Cause.** Old payments that a feed shows leave the opening, and get dated lines. What was sent before `init` is only a sum, which stays at the beginning of time.

**Fix.** The opening is [dated](../decisions/statements-that-do-not-change.md). By the default dates, the books held nothing before they were made, and then what the account held. By receipts' dates, what was sent before `init` is one line at that time, and a balance from before then is refused.

**Cost.** Books from before this fix keep an undated opening, so that their periods do not change. They refuse such a balance by either date, if their settings have `init_at`.

**Test.** `a_statement_opens_with_nothing_though_the_account_had_sent_money_before_the_books`, in [`periods.rs`](../../crates/merchant/tests/service/periods.rs).
