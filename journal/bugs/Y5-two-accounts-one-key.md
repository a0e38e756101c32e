# Y5: In Python and Rust, account 2^31 + n had the key of account n

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. It is also Q9, and the second part of F12. `address_of(phrase, 7)` equalled `address_of(phrase, 2**31 + 7)`.

## The cause

Hardening sets the top bit. Only the command checked the range.

## The fix

`Phrase::key`, where every key is derived, refuses such a number. A stored folder that has one still opens, with the key that it always had.

## What it cost

`Phrase::key` returns a `Result`.

## Tests

`test_no_two_accounts_of_a_phrase_share_a_key`, in `sdk/python/tests/test_wallet.py`.
