# G1: The feed could miss a payment, and report no gap

> 2027-01-02, `f95fbcd`. **Fixed.**

## How it showed

In outside testing, a gateway first heard from a validator while an audit was under way. A payment that only that validator kept never came, and no gap was reported.

## The cause

Learning where that validator's feed ends stretched the subscriber's holes and losses, but left the time at which they last grew. The audit then wrote them off, though they held a later payment.

## The fix

`FeedSource::start_at` sets that time. By reading, every other place that widens a hole or a loss already did.

## What it cost

One more audit. A subscriber that began before the gateway had heard from a validator is still not shown that validator's earlier entries: if all others lose them, it is told of a gap.

## Tests

`an_audit_does_not_write_off_what_came_after_it_began`, in `gateway-rules/tests/gateway/feed.rs`, failed with the fix taken out.

## The independent attack

It held. `whatever_happens_a_payment_is_shown_or_followed_by_a_gap` breaks links, wipes validators, has one lie, pauses the subscriber, and resumes it at gateways that have just started. No payment was missed in silence in 1,500 seeds, of which
CI runs 200. It catches a cursor that passes over a loss. The cutting of long events was read, and moves the cursor only with the last part.
