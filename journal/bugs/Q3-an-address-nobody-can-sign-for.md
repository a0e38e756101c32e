# Q3: An HSM's wallet showed an address for which nobody could sign

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. A private key was replaced under its label, and the old public half stayed. `lantern wallet hsm` printed the dead address.

## The cause

The halves were matched by their label alone.

## The fix

`Hsm::open` has the key sign its own address, in the domain `lantern/key-trial`, and verifies that. Every use of an HSM goes through it.

## What it cost

One more signature each time a wallet opens its HSM.

## Tests

`halves_in_an_hsm_that_are_no_pair_have_no_address`, which `scripts/test-hsm` runs.
