# Z2104: A transfer that got `insufficient_funds` is paid unasked, or the gateway forwards its rival

> 2027-01-09, `aade21d3`. Rank 2. **Open.**

## How it showed

A model found it, as a tester. A gateway's link to one validator of four lost packets for under 2 s. The other three refused an unfunded transfer, and the gateway said so. The money then came, and so did the old batch at the fourth.
That one locked the transfer, and had it paid. If another validator died, and a second device paid at that gateway, the rival was forwarded, and the votes split.

## The cause

A quorum's refusal frees the slot at the gateway. The other `f` may vote on those batches for a minute more, and one lock is enough to finish a transfer.

## Why it is open

No fix was built. The gateway could keep the slot until every validator has answered, or the batch is too old. But a dark validator looks the same as a slow link. Beside one, every refused transfer would then keep out its `cancel` for a minute after each try.

## Tests

[Its script](../../check/open-bugs/validators/z2104_a_refused_transfer_is_paid_unasked.py) shows it.
