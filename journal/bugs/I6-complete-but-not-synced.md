# I6: SQLite calls complete what it never synced

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed

After `complete: 1000`, a power cut left no transfers, and validators had pruned them.

## The cause

Commits were not synced, on the belief that they could be fetched again.

## The fix

`synchronous = FULL`, and a folder that the indexer makes is synced too.

## What it cost

A sync for each commit and each note: about ten a second at most.

## Tests

`what_was_proved_complete_survives_a_power_cut`, which failed before.

## The independent attack

Twice, by reading and by running the test again. Nothing was found. Commits and notes all go through the one connection that syncs.
A process that is killed between a commit's write and its sync leaves that commit readable. But the next start writes a note, which syncs the whole log, before it shows anything. `8fbde3f` synced the main file at each of SQLite's checkpoints, so an upgrade inherits nothing else that is unsynced.
On ClickHouse every table but `lease` syncs its inserts and merges. No power was cut under ClickHouse. [Real indexers were killed 18 times each](../runs/the-history.md#on-8379158), on both databases, and lost nothing.
