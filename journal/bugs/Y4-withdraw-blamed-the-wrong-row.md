# Y4: Python's `withdraw` blamed a row that was paid, and hid that 1,000 were

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. Row 1,200 of 1,300 had a mistyped address. The call raised a final error about row 200, after 1,000 had been paid. An answer of the wrong shape gave an empty list, or another kind of error (F13).

## The cause

A later batch's error passed through unchanged, and answers were not counted.

## The fix

A batch that is refused for its contents is halved until the row at fault stands alone, and gets that error as its answer. Any other error carries the answers so far, and has `retry` if there are any. An answer of the wrong shape is `unanswered`.

## What it cost

Up to 20 more requests for each malformed row. The good rows beside it are now taken, as the guide said.

## Tests

Three tests in `sdk/python/tests/test_merchant.py`, which name these bugs.
