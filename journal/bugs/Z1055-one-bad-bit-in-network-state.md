# Z1055: One bad bit in `network/state` makes an indexer give an opening balance of 0

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. With a bit flipped in a chunk's first address, `/opening` gave 0 for an account that began with 12.50.

## The cause

The search went by each chunk's first bytes, unverified, and so ended in the wrong chunk.

## The fix

The chunks on both sides of where it ended are verified.

## What it cost

Such a request hashes two chunks, where it hashed one.

## Tests

`a_damaged_chunk_gives_an_error…` in `crates/indexer/src/genesis.rs`.
