# O3: With its disk and its anchor both lost, no documented command brings a validator back

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. With the disk and the database gone, `anchor leave --lost` asked for a store, and every other command pointed to `anchor leave`.

## The cause

`leave` refused to make a store.

## The fix

It makes an empty one, as `enrol` does. If the true store was only unmounted, it [recovers once it is back](Z1093-a-cut-undoes-anchor-leave-and.md).

## What it cost

Nothing.

## Tests

`a_key_whose_disk_and_anchor_are_both_lost_moves_to_another` in `cli/tests/anchor/leaving.rs`.
