# U9: going back to 0.1.0 can spend money twice

> 2027-01-09, `619b9194`. Rank 2. **Open.**

## How it showed

A model listed it, from the documents of `619b9194`. It takes giving that release a backup from before the upgrade, or recovering on a wrong clock.

## The cause

That release notices no old disk, and trusts its clock.

## The fix

None was tried, since the fault is in the old program. [The guide](../../docs/operating.md#upgrade) has a safe way back.

## What it cost

Nothing.

## Tests

None. The tests have no older build.
