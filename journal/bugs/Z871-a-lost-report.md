# Z871: a fault in the scheduler for crowds, whose report was lost

> 2027-01-09, `619b9194`. Rank 2. **Not known.**

## How it showed

A model listed it, from the documents of `619b9194`. It was found with Z870. Neither its description nor its test was kept.

## The cause

It is not known.

## The fix

Testers have attacked that scheduler since, and Z1891 came of it. We cannot tell whether that was this bug.

## What it cost

Nothing.

## Tests

None.
