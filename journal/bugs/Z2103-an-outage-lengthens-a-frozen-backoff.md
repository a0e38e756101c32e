# Z2103: After a one-way cut, a certified transfer stays missed, and an abandoned opening stuck, for ten minutes

> 2027-01-09, `aade21d3`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester. For 25 s, validators could be called but could not call. 45 s after that, quorum reads still missed a payment with three votes, whose rival nobody had accepted. An abandoned opening stayed stuck too.

## The cause

[Z1016's fix](Z1016-after-an-outage-reads-miss-a.md) tries a newly frozen account twice a second, and each try counted towards its backoff. When [others' certificates](Z2102-other-accounts-use-up-a-first-try.md) ended that, the next wait was the longest.

## The fix

Z2102's fix keeps the first try open. And however that ends, the backoff starts from about a second.

## What it cost

After an outage, an account that can never settle gets about ten more tries.

## Tests

`tries_that_were_made_in_an_outage_do_not_lengthen_a_frozen_accounts_backoff` in `sim/tests/traps/lanes/outages.rs`.
