# Z1012: Two failing syncs end a validator with no reason

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. Two of the syncs in a start with no store ended the process with only "Input/output error".

## The cause

Marking a store as an archive, or as none, passed on a bare error.

## The fix

It names the file, and says that the disk failed, like every other write to the store.

## What it cost

Nothing.

## Tests

`a_sync_that_fails_in_a_new_store_says_that_the_disk_failed`.
