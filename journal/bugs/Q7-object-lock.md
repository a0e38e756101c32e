# Q7: A bucket with Object Lock took no parcel

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. None of 12 uploads to a mock had a checksum, which Amazon demands in such a bucket.

## The cause

The library sends none unless it is asked to.

## The fix

Each upload has its SHA-256.

## What it cost

A store that refuses that header can no longer be a vault. No real bucket was tried.

## Tests

`a_bucket_that_demands_a_checksum_takes_a_parcel`, against a mock.
