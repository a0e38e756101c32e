# Z1448: After one interrupted backup, the guide's next one held an old ledger

> 2027-01-09, `d4ce3c25`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `d4ce3c25`. The backup exited with 0, and held 92 of 1,016 payments.

## The cause

The first had left its folder of links, and `cp` copied into that. The lines also overwrote the last backup before the next was whole, and could not link a store that has a volume of its own.

## The fix

They remove the old links first, keep the new ones inside the store, and rename the archive once it is synced.

## What it cost

Room for two archives.

## Tests

`the_guides_backup_is_whole_after_one_that_was_interrupted` runs the guide's own lines.
