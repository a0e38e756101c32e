# Z1840: When a shard's volume comes back, statements list its payments twice

> 2027-01-09, `8c27150a`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `8c27150a`. A cold shard started without its volume, and the indexer stored its rows again on another. The volume was then mounted. Until the scrub next compared the head, a statement had 10 lines for 7 payments, with status 200.

## The cause

The stock takes any growth for sound, since that is how a month is moved. The lease looked only at the first shard, and only at its salt, which the bare disk had been given too.

## The fix

Each time that it opens the database, the indexer leaves a new stamp in every shard's table `lease`. An answer is vouched for only if every shard still has it. Otherwise the database is opened again and surveyed, which sets the repeats aside. A survey is thrown away if a disk has changed under it.

A table's UUID would not do, since a snapshot keeps it. Nor would a note, which a second indexer overwrites.

## What it cost

One more small query on each shard for each search, which was not measured. The table `lease` is not synced, so a power cut just after a start may cause a needless survey.

## Tests

The tester's script no longer shows it. Its test is marked Z1840, in `crates/indexer/tests/indexer/volumes.rs`.
