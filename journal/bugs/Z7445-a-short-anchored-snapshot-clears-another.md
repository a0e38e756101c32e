# Z7445: An anchored snapshot that has seen no pause clears one that has no anchor

> 2027-01-10, `fad04b55`. Rank 1. **Fixed.** It was the rest of [Z7090](Z7090-an-anchored-snapshot-clears-another.md).

**Found by** a model, as a tester and that fix's second reader, on real processes.

## How it showed

As in Z7090, but the anchored B goes back by 6 s, and A, which has no anchor, by 9.5 s. B's anchor is down. B answered surveys as a voter, and A voted for the rival of a transfer that it had voted for, in three tries of three.

## The cause

Z7090's fix doubted only after a long gap on B's clocks. An anchor exists so that no clock need be trusted.

## The fix

That mechanism is deleted, and an anchored process no longer watches for pauses. It holds each survey until its anchor has confirmed a round that began after the question came, as it does a read. A snapshot that has forgotten a vote is displaced by that round.
If the anchor is silent, it answers as one that doubts. The confirmation counts even after a break, or validators that had one together would wait for each other.

The other answers that give a stage, a report and a survey with claims, already waited for such a round.

## What it cost

An anchored validator's answer to a survey takes one round of its anchor. While that anchor is down, it counts as paused in [Z7091](Z7091-two-pauses-beside-f-dark.md), though it was not. We first took 1.5 s of silence for that, and wrote that it could not vote then either. That was false: [Z7601](Z7601-a-slow-anchor-stops-others.md). Nothing was added to a payment's path.

## What is left

An anchor that goes back with the snapshot confirms it: [U3](U3-anchor-and-disk-go-back-together.md). Peers on 0.3.0 still answer as voters. The model has no anchored snapshots of its own.

## Tests

`nor_does_one_that_has_seen_no_pause`, in [`traps/pauses.rs`](../../crates/sim/tests/traps/pauses.rs), with the planted bug `a-survey-needs-no-later-round`.
