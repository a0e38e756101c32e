# Z4060 and Z4062: Under lineups, a clone kept a life, and a copy only stepped

> 2027-01-10, `286bb37a`. Rank 1. **Fixed,** before any real network ran version 2.

## How they showed

[A second reader](../runs/reading-the-lineups-code.md) spent twice with each, in the simulator.

- **Z4060.** A founder drops its anchor, and votes on in life 0. A clone from before that finds its own head in the row, and votes in life 0 too.
- **Z4062.** A standby runs on a copy of the files, with no anchor. It takes a small step, so the original's claim can hide it, and `trust` then undoes the takeover.

## The causes

A life noted only *whether* it had an anchor, and only at an admission. So a founder noted nothing, and a move between two anchors changed nothing.
A third hole came to light with the fix. The witness was judged before the anchor's change was. So a start with a former anchor left a witness that vouched for an old disk.

Only an anchored start looked for a copy.

## The fixes

**A life has one keeper:** the witness, or one claim of one row at one address (`safety/src/lives/keeper.rs`). It is logged at an admission, at a founder's first start, and by a voter as version 2 opens. A start under any other doubts, and leaves no witness.
A store that was not voting when version 2 opened has no keeper, and jumps to a new life.

Every start looks for a copy, and the store counts as one until it has voted again.

The model of lineups assumed that a life has one history. [`keepers.rs`](../../crates/model/src/keepers.rs) now checks that, and finds all three holes if their rules are removed. Z4062 is `word_with_no_jump`.

## Tests

`traps/keepers.rs` drops, moves and empties an anchor for a founder, a later life and an upgraded seat. `nor_one_by_a_copy_that_has_no_anchor` is in `traps/second_reading.rs`. The planted bugs are `a-life-changes-its-keeper` and `a-copy-only-steps`.
