# U31: a roster that operators have revoked may still open

> 2027-01-09, `619b9194`. Rank 3. **Open.**

## How it showed

A model listed it, from the documents of `619b9194`. Liars can keep a quorum's backings, and show them later. Every validator and gateway then dials the addresses that it names.

## The cause

With no consensus, nobody can tell that a hidden bond does not exist, and two rosters must never have one number.

## The fix

None was tried.

## What it cost

Nothing.

## Tests

`a_roster_that_every_honest_operator_has_revoked_never_opens`, in `traps/rosters.rs`, is expected to fail.
