# Y11: An API key that ended in a line break was printed

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. `Merchant(url, open("api-key").read())` raised an error that held the whole key.

## The cause

The key went unchecked into a header, and Python quotes a bad header.

## The fix

It is trimmed, and checked when the client is made, with an error that does not quote it.

## What it cost

Nothing.

## Tests

`test_an_api_key_may_end_in_a_line_break_and_is_never_shown`.
