# Z1645: `lantern balances` still dropped some first rows

> 2027-01-09, `d4ce3c25`. Rank 3. **Fixed.**

## How it showed

A model found it, while testing the fixes that followed `d4ce3c25`. Under `Customer,Deposit address`, a first row with `#N/A` was dropped in silence. So was one that held the word `wallet`.

## The cause

Y12's fix knew a heading by a few names, in any column.

## The fix

The heading is looked for in the addresses' own column, and may be any name that ends in "address". With no heading, a spreadsheet's error there counts as a lost address.

## What it cost

Nothing.

## Tests

`a_mistake_names_its_line_even_in_the_first_row` in `crates/table/src/addresses.rs`.
