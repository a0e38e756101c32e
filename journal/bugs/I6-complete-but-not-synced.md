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

By reading only: commits and notes all go through the one connection that syncs. Nothing was found. The test was run again.
