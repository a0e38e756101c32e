# Z1721: After the upgrade, a current key file is barred at its next lost disk

> 2027-01-09, `d4ce3c25`. Rank 2. **Fixed.**

## How it showed

A model found it, while testing the fixes that followed `d4ce3c25`. On `619b9194` a key left an anchor, ran with none, and enrolled again. After the upgrade and a lost disk, it said "this key has left this anchor".

## The cause

Such a key file does not say which leaving it follows. [Only its log did](Z1671-an-undated-key-is-not-barred.md), and that was lost.

## The fix

At each plain restart, a validator with such a file copies that fact from its log into a second row of its anchor. An anchor that the key has left holds only what was true before, however it is restored.

To have `anchor setup` write it to the key file was weighed. But the store is locked while the validator runs, and standbys' copies would lack it.

## What it cost

One more request at each load, for such a key. One that loses its disk before its first plain restart on this build is still barred, until it leaves and enrols again. Nothing then tells it from a stale copy.

## Tests

`an_older_builds_key_file_outlives_its_disk…` in `cli/tests/anchor/tables.rs`.

Since [Z2271](Z2271-a-key-file-whose-anchor-was-left-on.md), such a key file does not start, and that test is gone.
