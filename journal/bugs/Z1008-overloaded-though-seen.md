# Z1008: A gateway said `overloaded` of a transfer that validators had seen

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

## How it showed

A model that tested `619b9194` read it in the code, and another showed it. A 33rd request for one pooled transfer got 429. So did the retry of one that had been let go, if the pool or the intake was full.

## The cause

Those refusals did not ask what was known of the slot.

## The fix

They read [the count of E2](E2-retry-frees-a-locked-slot.md), and say `pending` if the transfer has left.

## What it cost

Up to two lookups in a table for each transfer that is turned away.

## Tests

`a_request_too_many_is_not_told_that_validators_never_saw_its_transfer`.
