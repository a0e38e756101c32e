# Z1675: `lantern anchor setup` lifted the bar on a stale key file

> 2027-01-09, `1471fa41`. Rank 1. **Fixed.**

## How it showed

A model found it, as a tester of `1471fa41`. After a move, the old database was restored, and `setup` was run for a standby whose key file `619b9194` had written. The standby voted beside the validator.

## The cause

`setup` gave a key file with no time of enrolment the present time, which is later than every farewell.

## The fix

Only `init` and `enrol` write a time.

## What it cost

Such a file stays undated: see [Z1671](Z1671-an-undated-key-is-not-barred.md).

## Tests

`only_enrolling_dates_a_key_file_and_the_id_holds_nothing_else` in `cli/tests/anchor/tables.rs`.
