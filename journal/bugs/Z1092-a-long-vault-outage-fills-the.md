# Z1092: A long vault outage fills the file system; the validator exits, and never starts again, even with the vault back

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

## How it showed

A model found it, while testing the fixes that followed `619b9194`. One validator of four had a vault, which went away. It settled beyond its budget until its file system was full, and exited. With the vault back, each start exited too. This came with [the fix of K3](K3-every-indexer-is-down.md).

## The cause

A full validator went beyond its budget to help make a checkpoint, and installed each one that came. None freed anything, and each added records. The copier then had to write a new bookmark before anything could be pruned, and that took room.

## The fix

- A full validator whose vault is behind builds and fetches no checkpoint. It goes beyond its budget only if payments wait for it, and only after a turn.
- The disk is measured as a ledger is loaded, and not some time later.
- A bookmark that finds no room is written after the pruning, and opening a store takes no room. So a validator starts on a full file system, copies, prunes and goes on. [O9](O9-a-full-file-system-ends-the.md) has the rest of that.

An earlier try had only the first point, and went beyond the budget whenever the validator seemed *indispensable*. It passed in the simulator, and the script still filled the disk. With the other two points added it survived, but still took 31/32 of the file system.
By reading, one of four seems indispensable as soon as any peer asks for a checkpoint, which under load they do all the time. So it now counts the peers that say that they vote.

## What it cost

After a crash between such a pruning and its bookmark, the validator reports records as missed that are in the vault.

## Tests

`a_validator_that_its_vault_has_filled_starts_with_no_room_and_prunes_what_it_then_copies`, on real processes. `a_late_vault_takes_it_over_budget_only_if_payments_wait_for_it` and `while_its_full_disk_waits_for_a_vault_it_takes_no_checkpoint` test the rules.
