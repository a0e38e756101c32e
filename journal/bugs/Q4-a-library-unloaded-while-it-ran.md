# Q4: An HSM's library was unloaded while it ran

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. With a library that has a thread of its own, `lantern` died of SIGSEGV.

## The cause

Each login loaded the library, and dropping its session unloaded it.

## The fix

A library stays loaded until the process ends.

## What it cost

After a failure the wallet logs in again, but the library is not started afresh. No maker's library was tried.

## Tests

`halves_in_an_hsm_that_are_no_pair_have_no_address` also checks that the library is still mapped.
