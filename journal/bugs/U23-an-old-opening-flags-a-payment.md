# U23: An old opening has a payment flagged as blocked

> 2027-01-09, `619b9194`. Rank 3. **Open.**

## How it showed

A model listed it from the documents of `619b9194`. An owner once signed an opening, which its row has since spent past. A liar shows that to a validator that holds one of the owner's payments. Reads are then flagged as undecided, though the payment settles.

## The cause

A hint counts if the payment ends above the opening's base, even if that opening can no longer be certified.

## The fix

There is none, and none was built. [A peer that has dropped a rival opening](../incidents/attacking-lanes.md) really does refuse for such a one. A holder that ignored the hint would keep its readers waiting for ever.

## What it cost

Nothing.

## Tests

`an_opening_that_was_spent_past_blocks_no_payment` in `sim/tests/traps/lanes/liars.rs` is expected to fail.
