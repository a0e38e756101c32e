# Z1017: A gateway forgot a transfer that it had passed to a sibling, and forwarded a rival

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. A cut-off gateway paid through its sibling, in an outage of two validators of four. The wallets hung up, and second devices sent rivals to the same gateway. Ten of 20 accounts froze.

## The cause

A transfer counted as having left only once it was taken back from its home.

## The fix

[The count of E2](E2-retry-frees-a-locked-slot.md) includes a pass, however that ends, unless the home says that it had no room or that validators refused it.

## What it cost

See E2.

## Tests

`a_transfer_that_went_through_a_sibling_keeps_its_slot_once_passing_has_ended`.
