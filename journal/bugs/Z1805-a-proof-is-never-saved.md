# Z1805: A proof of two votes that comes while the disk is full is never saved

> 2027-01-09, `8c27150a`. Rank 3. **Fixed.**

## How it showed

A model found it, as a tester. A gateway caught a liar while its `evidence` volume was full. Room was made a second later, and after a restart the proof was gone.

## The cause

It saved only when the list of proofs changed.

## The fix

It tries again every second.

## What it cost

Nothing.

## Tests

`a_proof_that_cannot_be_saved_at_first_is_saved_later` in `gateway/src/evidence.rs`.
