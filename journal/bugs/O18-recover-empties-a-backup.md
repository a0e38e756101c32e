# O18: `lantern recover` emptied a restored backup

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. Every disk was lost, and one operator had a `tar` of a running store. `recover` deleted its log and its checkpoint, 18 times of 20, and said that it had succeeded. After `--accept-loss`, a quorum signed the balances of the genesis.

## The cause

The copy's watermark was a few records ahead of its log. That is damage, and the one answer to any damage was to empty the store, on the assumption that peers hold the ledger.

## The fix

The log is [cut, and nothing is deleted](../decisions/salvaging-a-store.md). `recover` loads the store as a start would, and says what it holds and what was done. `--accept-loss` shows the ledger first. It refuses a store that lacks blobs, or has set whole records aside.
A copy whose checkpoint is later than its log goes on from that checkpoint. Its rosters are then in no record that is replayed, so `--accept-loss` logs them again from older ones. A damaged blob is no longer deleted when it is read.

## What it cost

Both commands take as long as a start, and as much memory. A slow copy across a checkpoint can lack blobs, and is then refused, so the guide links the files first.
A backup whose last segment was later cut short or lost looks just like a copy of a running store. It is taken, and only the count of transfers shows it.

## Tests

In `cli/tests/validator/backups.rs`, two kinds of copy bring back a network that has lost every disk. A sweep flips, cuts and removes each file of a stopped store. `a_log_that_is_cut_anywhere_keeps_all_before_and_sets_aside_all_after` tests the cut. No test covers the rosters.

In one run under load, on a small store, 30 copies by the guide and 30 by a plain `tar` each held all that had settled before it began. Of those, 15 had to be cut.
