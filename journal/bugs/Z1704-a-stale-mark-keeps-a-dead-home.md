# Z1704: A gateway that has a quorum leaves a payment at a dead home for 28 s

> 2027-01-09, `d4ce3c25`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of the gateway's fixes. A validator that a gateway needed refused its batches for 9 s, for a slow clock. After that was mended, the gateway's pulse stayed at 503. It passed a payment to its sibling, which had just been cut off, and that took 28 s. [Z1014's fix](Z1014-a-gateway-that-knows-it-has.md) caused this, so `d4ce3c25` itself does not have it.

## The cause

Only a vote, a new link or 30 s cleared the mark that a validator withholds votes, and a gateway that passes everything gets no vote. Nor did it take senders back while it thought that it had no quorum, or once it had stopped passing.

## The fix

Missing votes are forgotten while a validator's clock, phase or silence explains them, so it counts again as soon as that ends. And a gateway that has a quorum of links, and is no longer cut off, takes its senders back from a home that has no quorum. At first it did so after a backlog too, and a common outage then had 16,884 transfers voted on where 12,000 would do.

## What it cost

A liar can clear its mark by saying once that it cannot vote, as it could by reconnecting. A validator that gave no cause is still forgiven only by a vote, or after 30 s.

## Tests

`a_validator_whose_clock_is_mended_counts_again_at_once` and `a_sender_comes_back_from_a_home_that_has_lost_its_quorum` in `gateway-rules/tests/gateway/cut_off.rs`.
