# Z1120: A time near 2⁶⁴ aborted a validator

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

## How it showed

A model that tested `619b9194` saw a validator abort as it began to recover, once its own key had signed an incarnation near 2⁶⁴. It is a twin of [E1](E1-late-opening-overflows.md).

## The cause

Adding to a time, and multiplying a length of time, were unchecked, though times come in messages.

## The fix

Both stop at the greatest value. No clock reaches that, so a fence there stops votes, and a deadline there never comes.

## What it cost

Nothing.

## Tests

`times_stop_at_their_end`.
