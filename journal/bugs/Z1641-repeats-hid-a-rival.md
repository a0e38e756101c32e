# Z1641: A restarted indexer missed a rival among old repeats

> 2027-01-09, `d4ce3c25`. Rank 2. **Fixed.**

## How it showed

A model found it, while testing the fixes that followed `d4ce3c25`. After an accepted loss, an indexer that had been down read 1,500 old transfers again. It missed the rival behind them, and gave a whole-looking statement without it.

## The cause

Z1052's fix compared only the first 256 repeats that waited.

## The fix

It keeps the 256 that were issued last. A rival is issued after everything from before the loss.

## What it cost

Nothing.

## Tests

`a_crowd_of_old_repeats_hides_no_rival` in `crates/indexer/tests/indexer/candour.rs`.
