# Z1432: Three more kinds of doubtful file were paid

> 2027-01-09, `d4ce3c25`. Rank 3. **Fixed.**

## How it showed

A model found it, as a tester of `d4ce3c25`. A payout paid 500.00 beside `cents` in an inner column with no heading, and under the title `Currency:,JPY`. It paid 1.00 for `1,250 kronor`.

## The cause

Only columns past the last heading needed one, a title was not read, and only five currencies' names were known.

## The fix

A filled cell after the address needs a heading. A title may name no other currency's code. Three digits and one word may be the end of an amount.

## What it cost

`12,100 widgets` is refused too, until its note is put before the address.

## Tests

`a_doubt_in_a_title…` in `crates/table/src/tests.rs`.
