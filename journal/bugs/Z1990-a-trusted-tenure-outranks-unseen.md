# Z1990: a trusted start that was cut off outranked a later twin unseen

> 2027-01-09, `8c27150a`. Rank 1. **Fixed.**

## How it showed

A model found it, while testing the fixes that followed `8c27150a`. A standby voted and died while the trusted validator reached no peer. When the cut healed, peers told the time before they showed the standby. With one liar, two receipts verified.

## The cause

The tenure was dated when it was signed, so it was greater than the standby's, and peers never showed that.

## The fix

It is dated by [the word](Z1985-a-word-covers-a-later-standby.md).

## What it cost

Nothing.

## Tests

`a_trusted_start_that_was_cut_off_dates_its_tenure_by_the_word`, in `crates/sim/tests/traps/rivals.rs`, with the planted bug `a-trusted-tenure-is-dated-now`.
