# Y12: `lantern balances` drops a damaged first row without a word

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. Of three addresses, the first had lost a letter. The command gave two balances, and exited with 0.

## The cause

Every line above the first address counted as a heading.

## The fix

The list is read by `crates/table`. A line above the first address is refused if it holds a word of an address's length, lies under the heading, or has an empty cell where the address belongs.

## What it cost

A title with empty cells needs a heading or an empty row under it.

## Tests

`a_mistake_names_its_line_even_in_the_first_row` in `crates/table/src/addresses.rs`.
