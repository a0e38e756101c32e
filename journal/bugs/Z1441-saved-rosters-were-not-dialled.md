# Z1441: A fetched folder's new addresses were not dialled

> 2027-01-09, `d4ce3c25`. Rank 3. **Fixed.**

## How it showed

A model found it, as a tester of `d4ce3c25`. All four validators moved after a gateway's folder had been fetched. Once restarted, the gateway paid nobody, and `roster fetch` found no validator.

## The cause

Both learned of moves only from a validator, though `rosters.json` had the proofs.

## The fix

Both dial the saved rosters' addresses from the start.

## What it cost

Nothing.

## Tests

`validators_are_found_at_any_address…` in `crates/cli/tests/rosters.rs`.
