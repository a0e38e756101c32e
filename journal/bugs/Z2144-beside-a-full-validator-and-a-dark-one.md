# Z2144: Beside a full validator and a dark one, a gateway calls a settled payment `pending` for minutes

> 2027-01-09, `aade21d3`. Rank 2. **Fixed.**

A model found it, as a tester of real processes.

**How it showed.** The network is quiet. It shows in about half of its runs.

**The cause.** The pool looked a slot up only when a vote said that it had settled. But validators vote again for what they have lately settled. So two voted, the full one said `Busy`, and each round ran out with no quorum.
The full one votes only for collectors, and those had nothing left to finish.

**The fix.** When a round runs out with no quorum, its runs' receipts are asked of a few of their voters. To count `Busy` as a reply would not have helped, and the same happens beside two dark validators.

**What it cost.** The receipt comes only after the round's 10 s. In a longer outage, each sender in the window costs a lookup every 10 s, within the bounds on lookups.

**Tests.** `a_settled_payment_gets_its_receipt_though_no_quorum_will_vote_again` in `gateway-rules/tests/gateway/lookups.rs` failed without the fix.
