# H11: One bad sector in a vault's object lost every later entry

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. A sector touched two of 116 entries, and an indexer lacked 112 transfers for good. It did not read the object again once that was put right.

## The cause

Entries were found only by a chain of lengths. A parcel that had been read counted as done, however little of it verified.

## The fix

After damage the reader searches for the next place at which an entry decodes, even if the first line is gone. Each entry proves itself, so a false find does no harm. A format with markers was not chosen, since it would not save the parcels that exist.
While holes remain, a damaged parcel is read again, ever less often.

## What it cost

A forged parcel can have 512 MiB decoded in vain, and after that the rest of it is passed over. So a payer who fills references with false starts may still hide what follows, if damage strikes that very batch. A stray file is fetched again while there are holes.

## Tests

`a_bad_sector_anywhere_costs_only_the_entries_that_it_touches`, and `a_parcel_among_odd_names_is_read_past_its_damage_and_again_once_it_is_put_right`.
