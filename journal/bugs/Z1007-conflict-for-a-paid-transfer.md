# Z1007: A paid transfer got a final `conflict` in an outage

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. While a gateway was cut off, a stale device sent its own transfer for a settled slot. The paid transfer, sent again, got 409.

## The cause

The gateway looks for the slot's receipt before it says `conflict`. A lookup that reached no quorum was taken for one that found nothing. So was one that there was no room for.

## The fix

Both now give `pending`. `unavailable` was tried first, and the random test of siblings refused it: a gateway that pays through its sibling is not unavailable.

## What it cost

A true rival learns of the conflict only after the outage. It is still not forwarded.

## Tests

`a_paid_transfer_is_not_called_a_conflict_while_its_receipt_cannot_be_looked_for`.
