# Z1809: A gateway sees both of a liar's votes, and shows no proof

> 2027-01-09, `8c27150a`. Rank 3. **Fixed.**

## How it showed

A model found it, as a tester. A liar voted for an unfunded transfer, and then for its funded rival, both in one gateway's batches.

## The cause

Votes were kept only after a conflict, or for a settled slot.

## The fix

They are also kept for a transfer that a quorum refused.

## What it cost

Such a batch is hashed once more.

## Tests

`a_validator_that_signs_an_unfunded_transfer_and_then_its_rival_is_caught` in `gateway-rules/tests/gateway/paying.rs`.
