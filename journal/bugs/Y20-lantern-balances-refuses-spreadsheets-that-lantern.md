# Y20: `lantern balances` refuses spreadsheets that `lantern payout` reads

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. Windows-1252, UTF-16 and a note of two lines were refused, though `payout` reads them.

## The cause

`balances` had a reader of its own.

## The fix

That is deleted. It uses the decoding and the records of `crates/table`.

## What it cost

Nothing.

## Tests

`a_saved_sheet_reads_as_a_plain_list_does` in `crates/table/src/addresses.rs`.
