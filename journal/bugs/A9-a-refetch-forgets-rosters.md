# A9: A validator with a damaged blob dialled only old addresses

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. A roster had moved its three peers. It stayed `loading`.

## The cause

Blobs are fetched before the log is replayed, and only the rules told the dialers of rosters.

## The fix

The rosters are read from the log first. That needs no ledger.

## What it cost

One more pass over the log, when a blob is lost.

## Tests

`a_damaged_blob_is_fetched_from_where_a_roster_has_moved_the_peers`.
