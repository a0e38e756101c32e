# Z4: An archive wrote its peers' logs to a disk that had no room

> 2027-01-02, `4ccbc0b`. **Fixed.**

## How it showed

In the simulator, an archive that had been told that it had one byte of room logged all that it had missed.

## The cause

Entries that are fetched from a feed must fit ([K12](K12-burst-over-budget.md)), and none is fetched while the disk is full. Those that an archive exports from its peers ([K3](K3-every-indexer-is-down.md)) skipped both rules.

## The fix

They obey both ([`backfill.rs`](../../crates/validator-rules/src/checkpoint/backfill.rs)). A page that does not fit is asked for again once there is room.

## What it cost

An archive whose disk is full waits for room, for up to ten minutes, before it installs a checkpoint.

## Tests

`an_archive_exports_no_more_than_it_has_room_for_and_goes_on_once_it_has`, in `sim/tests/installing.rs`, failed without the fix. No real disk was filled.

## The independent attack

An independent model found, by reading, that a real archive is never told of its room, since it has no budget (`pruner.rs`). So these rules act only in the simulator.
A real archive whose file system fills stops and says so, whether it is exporting or voting. The test still passes now that [an archive waits only 15 s](Z3-a-liar-keeps-an-archive-waiting.md), since time without room does not count.
