# Z1019: A sender that sends backwards passes its limit in the queue

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. In an outage one sender streamed 40,000 transfers in falling order, and the queue held them all. The limit is 16,384.

## The cause

A transfer that goes first was exempt, since the rest need it, and nothing made room for it.

## The fix

It pushes out the sender's last, which gets `overloaded`, or `pending` if it has been sent.

## What it cost

Nothing.

## Tests

`a_sender_that_sends_backwards_keeps_only_its_earliest_transfers` in `gateway-rules/tests/gateway/holding.rs`.
