# H15: A leader with no quorum keeps the lead

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

A model found it, as a tester of `619b9194`. The leader's gateway was cut off from two validators of four. The other instance reached them all, and never took over, so no payout was sent.

## The cause

The heartbeat needed only an answer from a gateway.

## The fix

It also stops once reconciling has waited 4 s for a quorum. That takes no new reads. While no instance has a quorum, all lead, so a webhook may come twice.

## Test

`a_leader_whose_gateway_reaches_no_quorum_gives_way`, in [`treasury.rs`](../../crates/merchant/tests/service/treasury.rs).
