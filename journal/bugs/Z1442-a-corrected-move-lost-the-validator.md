# Z1442: Correcting a move dropped the address at which a validator still ran

> 2027-01-09, `d4ce3c25`. Rank 3. **Fixed.**

## How it showed

A model found it, as a tester of `d4ce3c25`. A validator had moved once. Two more rosters named addresses to which it had not gone, and gateways then lost it.

## The cause

Only a seat's last two addresses were dialled.

## The fix

That limit is deleted.

## What it cost

One more dial for each address that a quorum has approved for the seat.

## Tests

`validators_are_found_at_any_address…` in `crates/cli/tests/rosters.rs`.
