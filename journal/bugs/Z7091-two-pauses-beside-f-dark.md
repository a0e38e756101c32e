# Z7091: With no anchors, two pauses beside `f` dark validators stop payments

> 2027-01-10, `f922fd59`. Rank 2. **Open.** It is the price of the fix of [Z7000](Z7000-two-snapshots-clear-each-other.md), and breaks B7, R1 and N3.

**Found by** a model, as that fix's second reader, on real processes.

## How it shows

Of seven validators with no anchors, two are down. Two others get SIGSTOP for 12 s. Both then stay `joining`, and a payment fails after 60 s, though five honest validators are in reach. One `lantern trust` ends it in 10 s. With one paused, or before that fix, it pays at once.

## The cause

A paused process may be a snapshot, so it vouches for nothing. `has_denials` needs `2f` peers that do, or else all. With `p` paused and `d ≥ 1` silent, that fails once `p + d ≥ f + 2`. So among 100, two pauses beside 33 silent are enough. Four documents had said "over `f` paused".

A load of the store, or any other work that took over 8 s, used to count as a pause too: [Z7400](Z7400-own-work-counts-as-a-pause.md).

## Why it is open

To all in reach, the two look like the snapshots of Z7000, whose only witness is among the silent. Undoing that fix would bring back a second receipt, which is worse. Anchors avoid both.

The documents are corrected, and `/ready` now says what it waits for, and names `lantern trust`. Neither is a fix.

## Test

`two_that_were_paused_beside_f_dark_resume`, in [`traps/pauses.rs`](../../crates/sim/tests/traps/pauses.rs), is expected to fail.
