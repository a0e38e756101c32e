# F4: A payout's file paid 1.00 for `1,250.00`, or left rows out

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. It includes Y2. Under `address,amount,note`, the row `ADDRESS,1,250.00,` paid 1.00. A file with CR and LF mixed lost its first rows to the heading.

## The cause

A split row was noticed only if text fell beyond the heading. The line ending was chosen once for the whole file.

## The fix

Every ending becomes an LF before the file is parsed, and a heading may hold no address. A number in an ignored column is refused if a stray separator could have pushed it out of the amount's column.

Comparing widths, as the report proposed, is not enough: people leave out last cells, so `ADDRESS,1,250.00` has the right width. Refusing every such number would refuse `amount,customer_id`. So a column passes if its heading names a number and the row has the heading's width. A row that splits its amount and also leaves out that very number is then well-formed CSV, and is read as such.

A title's `Account:,Operations` is now passed over (Y18), and an amount that is not UTF-8 says so (Y19).

## What it cost

A whole amount before a small number, under a heading that we do not know, is refused. The message says what to do.

## Tests

`whatever_is_done_to_a_files_form_it_pays_the_same_or_nothing` reads 15,000 seeded files. Two lists of cases beside it have the reported ones.
