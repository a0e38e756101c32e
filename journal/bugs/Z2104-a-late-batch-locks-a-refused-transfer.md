# Z2104: A transfer that got `insufficient_funds` is paid unasked, or the gateway forwards its rival

> 2027-01-09, `aade21d3`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester. A gateway's link to one validator of four lost packets for under 2 s. The other three refused an unfunded transfer, and the gateway said so. The money then came, and so did the old batch at the fourth.
That one locked the transfer, and had it paid. If another validator died, and a second device paid at that gateway, the rival was forwarded, and the votes split.

## The cause

A quorum's refusal frees the slot at the gateway. The other `f` may vote on those batches for a minute more, and one lock is enough to finish a transfer.

## The fix

No refusal frees a slot: a rival waits until a quorum has denied the slot's receipt. And the answer is `pending` until every validator that may have been sent the transfer has refused it. [The decision](../decisions/validators-know-what-they-hold.md) has the cost.
Even `insufficient_funds` is not final, since anyone who has the bytes can send them again, and its `next` says so.

## Tests

Those marked Z2104 in `gateway-rules/tests/gateway/refusals.rs`.
