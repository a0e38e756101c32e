# Z1646: Y12's fix refused sound sheets that had a title

> 2027-01-09, `d4ce3c25`. Rank 3. **Fixed.**

## How it showed

A model found it, while testing the fixes that followed `d4ce3c25`. A title was taken for a row with no address, even across an empty row, or for the heading.

## The cause

As [Z1645](Z1645-balances-still-dropped-rows.md).

## The fix

The same. An empty row also ends a title.

## What it cost

Nothing.

## Tests

`a_saved_sheet_reads_as_a_plain_list_does` in `crates/table/src/addresses.rs`.
