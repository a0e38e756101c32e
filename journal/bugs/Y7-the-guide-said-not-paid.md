# Y7: The Python guide's handler said "not paid" of a paid order

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. An order was paid, and the wallet restored. The guide's example then printed `not paid`.

## The cause

It took `not error.signed` for that. This says only that one folder holds no signature.

## The fix

The example says it only after a cancellation. The guide and the class say what `signed` does not mean.

## What it cost

Programs that copied the example must change.

## Tests

`test_the_guides_handler_does_not_call_an_order_unpaid_after_a_restore` runs the guide's own block.
