# Z1065: `anchor leave` did not find a peer that a roster had moved

> 2027-01-09, `820d1587`. Rank 3. **Fixed.**

## How it showed

A model found it, as a tester of the fixes to `619b9194`. It is also Z1095. All three peers voted, and the command said that only two answered. `619b9194` asked no peer.

## The cause

The fix of [O1](O1-going-back-after-an-anchor.md) dialled only the addresses in `peers.toml`.

## The fix

It also follows the rosters in the store and in the network folder. So does `lantern anchor enrol`, when it counts upgraded peers.

## What it cost

Each command reads the log since the checkpoint. With a damaged or empty store, it knows only the network folder's rosters.

## Tests

`leaving_finds_a_peer_that_a_roster_has_moved` in `crates/cli/tests/anchor/leaving.rs`.
