# Z1029: An indexer never reads objects that reach an old hour of a vault late

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. A bucket was copied back from its backup while an empty indexer read it. The indexer kept its holes until it was restarted.

## The cause

An old hour was finished for good after one listing.

## The fix

While holes remain, each try lists one finished hour again, newest first, and reads it again if its names have changed.

## What it cost

One more listing every 2 s, while there are holes. A round of a year's hours takes five hours.

## Tests

`a_parcel_that_reaches_an_old_hour_late_is_read` in `crates/indexer/tests/indexer/vaults.rs`.
