# Z7730: A relay replays the answers that cleared a snapshot's original

> 2027-01-10, `7632d766`. Rank 1. **Fixed.**

**Found by** a model, as a tester, by reading. The simulator then showed it. No rig here can clone a real process's memory.

## How it showed

Two runs from one seed share their memory up to a pause. In the first, a gateway relays the validator's surveys, and keeps the answers. In the second the pause is longer, no peer is in reach, and the gateway shows it those answers. It votes again. So one snapshot and a hostile gateway were enough.

## The cause

Ids of requests count up from a secret that is drawn at each load. A snapshot goes on from the same number as its original.

## The fix

At each pause, and each break in the hold on an anchor, the next id becomes a hash of the last and both clocks. That covers reports too.

## What it cost

One hash for each pause. A snapshot whose clocks both read just as its original's did is an exact image: [V1a](V1a-a-witness-vouches-for-an-old-disk.md).

## Tests

`answers_to_its_original_do_not_clear_a_snapshot`, in [`traps/silences.rs`](../../crates/sim/tests/traps/silences.rs), with the planted bug `a-snapshot-reuses-its-ids` and the model's flaw `ReusesIds`.
