# Z1064: Two anchored doubters with `trust_disk` wait for each other beside a dark validator

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

## How it showed

A model found it, while testing the fixes that followed `619b9194`. Two rows were emptied, with one validator down. Nothing was paid until `lantern trust` was run, though both had `trust_disk`.

## The cause

With the setting they answered as doubters, so neither counted the other's denial of a successor.

## The fix

With `trust_disk`, a doubter speaks of tenures as one whose log is whole. That is what it does after `lantern trust`. It still counts for nothing once its own successor is known.

## What it cost

If the setting is false, that answer may be too. Such a validator was among the `f` already.

## Tests

`two_trusted_disks_whose_rows_are_emptied_beside_a_dark_validator_need_nobody` in `traps/circles.rs`.
