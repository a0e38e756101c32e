# Z1031: The only indexer exits, and says that another is writing

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. ClickHouse came up empty, and was then restored. The indexer exited with "another indexer is writing".

## The cause

It compared its term in the empty database with a dead one in the backup. Had that been the lower, it would have gone on writing with the wrong salt.

## The fix

A lease belongs to one database, known by its salt. If that has been replaced, the indexer opens it again.

## What it cost

One more small query at each check of the lease.

## Tests

`a_backup_may_replace_the_empty_database…` in `crates/indexer/tests/indexer/reopening.rs`.
