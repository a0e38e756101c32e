# Z1006: An unreadable blob or spare ended the validator at every start

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. A bad sector reads as `EIO`, and not as wrong bytes.

## The cause

Only a wrong checksum or a missing file counted as damage.

## The fix

`EIO` on reading a file that has another copy counts too, and the file is made anew. On the log, on both copies of a file, or on any write, it still stops the validator.

## What it cost

Nothing.

## Tests

`a_damaged_watermark_and_bad_sectors_under_what_has_a_copy_do_not_cost_a_validator_its_votes`.
