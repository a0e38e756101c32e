# U32: `lantern join` follows redirects, and may quote a gateway

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

## How it showed

A model listed it from the documents of `619b9194`. A hostile gateway could send `lantern join` to another address, or put its own words in the error.

## The cause

The command used an HTTP client with its defaults, and printed the parser's error.

## The fix

It follows no redirect, and says only that the answer is not a genesis.

## What it cost

A gateway that has moved must be named by its new URL.

## Tests

`joining_follows_no_redirect_and_prints_none_of_a_gateways_words` in `cli/tests/hostile_gateways.rs`.
