# W30a: With two primaries, two processes with one key both vote

> 2027-01-09, `619b9194`. Rank 1. **Fixed in version 2.**

**Since [lineups](../decisions/lineups.md), on 2027-01-10.** A process on the promoted server takes a new life, which voids the one on the old primary. `of_two_processes_on_two_primaries_one_gives_only_void_votes` is in `traps/keepers.rs`. A network has this bug until it opens version 2.

The rest of this page is from before lineups.

## How it showed

A model listed it, from what the documents of `619b9194` admitted. After a failover that left the old primary running, two processes with one key each held a row, and both voted.

## The cause

Each row vouched for its own process, and neither had a break.

## The fix

A promoted server's row [vouches for nothing](Z400-a-restored-row-and-a-whole-copy.md), so the second process must sign a tenure. [The lookout](U2-a-twin-goes-unnoticed.md) shows that to the first. If its own anchor still confirms it after that, it gives way.

## What it cost

What those two pages say.

## What is left

What is left of U2. Its argument goes as far here, since the old primary answers as it would with no failover. Also, a tenure from before the first process's last load or break, or up to Δ after it, [counts only once `f + 1` peers show it](Z1670-a-restart-blinds-the-lookout.md).

## Tests

`of_two_processes_on_two_primaries_the_first_gives_way` in `cli/tests/anchor/faults.rs`. The expected failure is that of U2.
