# Z1649: A start that must claim its anchor waits on a full disk, though copying and pruning would make room

> 2027-01-09, `d4ce3c25`. Rank 3. **Fixed.**

## How it showed

A model found it, while testing the fixes that followed `d4ce3c25`. The vault had been away, another file filled the file system, and the anchor's row went back. With the vault back, the start stayed `full`, though most of its log could be copied and pruned.

## The cause

The claim was synced before the pruner and the copier existed.

## The fix

If that sync finds no room, the start runs a copier and prunes until it does. To start the pruner itself so early was weighed, but it would queue verdicts for rules that do not exist yet.

## What it cost

Nothing.

## Tests

`a_start_that_has_no_room_for_its_claim_prunes` in `cli/tests/anchor/operating.rs`. Only the tester's script had a vault too.
