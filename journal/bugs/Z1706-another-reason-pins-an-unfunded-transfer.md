# Z1706: A quick refusal for another reason pins an unfunded transfer to its slot

> 2027-01-09, `d4ce3c25`. Rank 3. **Fixed.**

## How it showed

A model found it, as a tester of the gateway's fixes. An unfunded transfer was sent during an outage. Afterwards all four validators refused it, but a near one that lagged did so for a gap. It got `pending` each time, and another transfer for its slot got 409.

## The cause

[Z1400's fix](Z1400-a-liar-pins-an-unfunded-transfer.md) waited for a quorum of refusals of any kind. Only a quorum with one reason shows that earlier sendings left no lock.

## The fix

A last try also waits while the votes to come could make a quorum for one reason.

## What it cost

Such a refusal comes up to a second later.

## Tests

`a_laggard_that_refuses_for_a_gap_does_not_make_an_unfunded_transfer_keep_its_slot` in `gateway-rules/tests/gateway/rivals.rs`.
