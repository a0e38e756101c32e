# Z1678: A key that this build enrolled did not vote on `d4ce3c25`

> 2027-01-09, `1471fa41`. Rank 3. **Fixed.**

## How it showed

A model found it, as a tester of `1471fa41`. That build said that the table was another one.

## The cause

The time of enrolment was appended to `anchor_id`.

## The fix

It has a line of its own, `anchor_since`. No release wrote the other form.

## What it cost

Nothing.

## Tests

`only_enrolling_dates_a_key_file_and_the_id_holds_nothing_else` in `cli/tests/anchor/tables.rs`.
