# U26: a holder who was replaced can still sign, with another's old backup

> 2027-01-09, `619b9194`. Rank 2. **Open.**

## How it showed

A model listed it, from the documents of `619b9194`. For two of three, the leaver's folder and one backup from before the ceremony can take all of the money.

## The cause

Replacing a holder keeps the account's key, and any threshold of shares from one time make that key.

## The fix

None was tried. Only moving the money to a new account ends it.

## What it cost

Nothing.

## Tests

`a_replaced_holder_takes_nothing_even_with_anothers_old_backup`, in `crates/cli/tests/signing/holders.rs`, is expected to fail.
