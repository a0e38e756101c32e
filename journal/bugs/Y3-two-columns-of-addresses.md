# Y3: A file with two columns of addresses paid the wrong one

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. Under `Account,Destination,Amount`, the money went to `Account`.

## The cause

The column was chosen by its heading, and an address in an ignored column raised no doubt.

## The fix

Another address in a row is refused, unless its heading says that it is the payer's.

## What it cost

Such a file must have a column deleted or renamed.

## Tests

`whatever_could_pay_wrongly_is_refused_with_its_line_and_cause`, and `From,To,Amount` among the files that are read.
