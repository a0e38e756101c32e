# U52: some documents were untrue

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

## How it showed

A model listed it, from the documents of `619b9194`. The known issues read as complete, and claimed a test for each. A saving of a tenth was called a fifth. Two guides gave different times for which receipts last.

## The cause

Figures were repeated, and one copy was changed.

## The fix

The README lists the known issues, and says which have no test. The claim of a fifth is gone. The times stand in [one table](../../docs/design.md#how-long-a-receipt-can-be-fetched): one was by slot, and the other by feed.

## What it cost

Nothing.

## Tests

`scripts/test-links` checks only that each row's page and test file exist.
