# U62: Tests of stocks ran only with the gate

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

## How it showed

A model listed it, as a tester of `619b9194`. Three tests no longer ran under rules with no gate, and one of [L2](L2-spoiled-turns.md)'s two expected failures was gone.

## The cause

`291eea42` gave their shared scene the gate.

## The fix

Since `ff5c54f7` the three run both ways. The liar's feed is now played with no gate too, where it stops checkpoints as it did.

## What it cost

Under half a minute of tests.

## Tests

`a_liars_feed_of_padded_batches_stops_no_checkpoints`, which is expected to fail.
