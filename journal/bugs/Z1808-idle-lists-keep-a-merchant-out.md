# Z1808: Forty idle feeds keep out every later subscriber of several accounts

> 2027-01-09, `8c27150a`. Rank 3. **Fixed.**

## How it showed

A model found it, as a tester. A few addresses held 40 feeds of accounts that did not exist. A merchant with three accounts got 429 for as long as it tried.

## The cause

Each address could take half of the room that was left, and nobody was ever evicted.

## The fix

A list that does not fit ends the longest list of the stranger that follows most, if that is over twice as many accounts. To keep out a list of three now takes thousands of addresses.

## What it cost

An honest address with many long lists can lose one to a newcomer. It resumes from its cursor, at its next gateway.

## Tests

`idle_lists_keep_out_no_short_one` in `gateway-rules/tests/gateway/feed.rs`.
