# Z1046: `genesis verify` does not compare `peers.toml` with the signed endpoints

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. The assembler put addresses of its own in `peers.toml`, and every operator got "Verified". With relays there, one party would carry every link.

## The cause

`verify` dropped the addresses, though it had the signed descriptors at hand.

## The fix

Each address must be its descriptor's, or one from a saved roster. The summary also says when thawing is off.

## What it cost

A folder must be verified before its addresses are edited by hand.

## Tests

`an_operator_catches_an_address_that_no_validator_signed` in `crates/cli/tests/genesis.rs`.
