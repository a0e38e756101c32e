# O15: An `init` that fails leaves a store that counts as lost, so a new network may never start

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. `init` could not add the anchor to a key of mode 400. A second `init` was refused, and the start recovered. With two of four like that, the network never started.

## The cause

It made the store first, and wrote the record that it is new last.

## The fix

It opens the witness and writes the key before it fills the store. If filling fails, it removes what it made. So it can be run again.

## What it cost

Nothing. An `init` that is killed while it fills the store leaves one that recovers, since nothing then tells that from a damaged one.

## Tests

`an_init_that_fails_can_be_run_again`.
