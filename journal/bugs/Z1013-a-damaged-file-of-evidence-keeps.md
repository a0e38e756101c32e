# Z1013: A damaged file of `evidence` keeps a gateway from starting

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. `evidence/validator-1.json` held zeros, and the gateway would not start.

## The cause

A file that proved nothing was a fatal error.

## The fix

It is renamed to end in `.damaged`, with a warning, so a sound proof can take its place.

## What it cost

Nothing.

## Tests

`a_damaged_file_of_evidence_is_set_aside` in `cli/tests/gateway/starting.rs`.
