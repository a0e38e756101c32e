# A2: An archive with a damaged blob skipped receipts for good

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. The archive was down over a checkpoint, and started with a damaged blob. It took its peers' later checkpoint, and never fetched the receipts in between. A new indexer lacked 573 of 8,551.

## The cause

Only the rules list the receipts that a checkpoint skips. Blobs are fetched again before the rules run.

## The fix

The old ledger is lost, so the exact list cannot be made. An archive that finds a jump which is not yet in its log, and which this process's rules did not make, lists every slot. It reads each peer's log from where it had got to. It logs that before the jump, so a crash cannot lose it.
The note is a pointer to a list of no records, so the store's version stays. An archive whose log is cut gets the same note.

## What it cost

The list has an entry for every account that has paid, in memory and twice in the log, until every peer has sent what it has. An archive that is killed in the middle of an ordinary install pays that too.

## Tests

`an_archive_with_a_damaged_blob_fetches_the_receipts_that_it_missed`.
