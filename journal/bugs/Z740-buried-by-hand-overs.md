# Z740: After an outage, validators buried each other in hand-overs

> 2027-01-08, `86a1be91`. **Fixed.** What is left of slow drains is in [J19](J19-slow-drains.md).

## How it showed

`partition` and `freeze` missed their limits, and we blamed the new flow controller. But the slowest payment of every second ended at one moment, which was when the backlog did. So did every read.

## The cause

A cut loses the certificates that are on their way. Their voters keep thousands of locks, refuse those senders' next payments, and hand the locks over to be finished.
Hand-overs had no flow control: one validator received 1 to 3.5 MB a second from its peers, against 0.3 in calm. In a backlog peers get little processor time, and each one's requests are read in order.
So a holder's fetches waited behind its own hand-overs. One validator fetched nothing for six seconds, and all that time it handed the same locks over again.

## The fix

- A gateway keeps its last 64 certificates. A new link gets those that hold that validator's vote, unless it had answered something later.
- A holder hands a collector less while that one is slow to answer its polls, which wait in the same line.

[The runs](../decisions/haste-in-a-short-queue.md#outages) have both changes, so neither's gain is known by itself.

## Tests

`hand_overs_do_not_pile_up_at_collectors_that_read_nothing` in `crates/sim/tests/traps/handing_over.rs`, and `a_certificate_that_a_broken_link_may_have_lost_is_sent_again` in `crates/gateway-rules/tests/gateway/draining.rs`.
