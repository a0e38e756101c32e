# Z1806: In an outage, lookups of receipts stay open for minutes

> 2027-01-09, `8c27150a`. Rank 3. **Fixed.**

## How it showed

A model found it, as a tester. With no quorum, 1,700 lookups took 71 s to get their 503s.

## The cause

They ran 128 at a time, for 5 s each, and those that waited had no deadline.

## The fix

One that has waited 10 s for its turn gets 503.

## What it cost

So can the end of a very long burst, with far validators and no outage.

## Tests

`in_an_outage_many_lookups_all_end_in_time` in `gateway-rules/tests/gateway/lookups.rs`.
