# Z1076: A payout's file still paid 1.00 for `1,250.00$`

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

## How it showed

A model found it, while it tried to break the fix of F4. It also paid 12.00 for `12,50 €`, and 1.00 for `1,250.00` before a column named `PAID`.

## The cause

[F4's guard](F4-a-file-paid-another-amount.md) asked whether the two cells together make an amount that we would accept, where it should ask whether a person could have meant one. And a heading that ended in `ID` was taken to name a number.

## The fix

The guard passes over a currency's sign, code or name. `ID` counts only as a word of its own.

Three of the tester's leads are mended too: `phone` names a number, a key that was sealed under two byte order marks opens, and Python's `withdraw` answers a row of megabytes without sending it.

## What it cost

Nothing more.

## Tests

The seeded files of `whatever_is_done_to_a_files_form_it_pays_the_same_or_nothing` now have such amounts.
