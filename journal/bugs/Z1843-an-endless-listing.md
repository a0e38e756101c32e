# Z1843: A bucket whose listing never ends takes an indexer's memory

> 2027-01-09, `8c27150a`. Rank 3. **Fixed.**

## How it showed

A model found it, as a tester of `8c27150a`. Such a bucket took an indexer from 92 to 695 MiB in 25 s.

## The cause

The library follows a listing's pages for as long as they come, and keeps them all.

## The fix

The vault follows the pages itself, and fails once their names take 128 MiB. A page counts for at least 16 KiB, so empty pages end too.

## What it cost

By arithmetic, an hour with over about a million parcels cannot be listed.

## Tests

`a_listing_is_followed_over_pages_but_not_for_ever` in `crates/vault/src/tests.rs`.
