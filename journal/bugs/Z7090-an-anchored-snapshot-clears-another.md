# Z7090: An anchored snapshot clears one that has no anchor

> 2027-01-10, `f922fd59`. Rank 1. **Fixed.** The fix below missed short gaps, and [Z7445](Z7445-a-short-anchored-snapshot-clears-another.md)'s has taken its place.

**Found by** a model, as the second reader of the fix of [Z7000](Z7000-two-snapshots-clear-each-other.md), on real processes.

## How it showed

A has no anchor, and B has one. A, B and C certify a payment that D misses. A and B go back to snapshots of memory, while C is cut off and B's anchor is down. At once A votes for the rival of the transfer that it had voted for. Nobody lied.

## The cause

An anchored process did not watch for pauses, since all that it signs waits for its anchor. But a survey with no claims leaves at once, and in that B said that it votes.

## The fix

After a long pause, an anchored process answers as one that doubts, until its anchor has confirmed a round that began after the pause. A snapshot that has forgotten a vote is displaced by that round. Nothing is logged, since a restart or a load takes hold of the row anew.

The confirmation counts even after a break. Otherwise anchored validators that were paused together would wait for each other.

## What it cost

After a pause of 8 s, peers count an anchored validator one round of its anchor later, at their next survey. While that anchor is down, it counts as paused in [Z7091](Z7091-two-pauses-beside-f-dark.md). Each round takes one more comparison, which was not timed.

## What is left

An anchor that goes back with the snapshot confirms it: [U3](U3-anchor-and-disk-go-back-together.md). Peers on 0.3.0 still answer as voters. No second reader has seen this fix, and the model has no anchored snapshots of its own.

## Tests

`nor_does_an_anchored_snapshot_clear_another`, in [`traps/pauses.rs`](../../crates/sim/tests/traps/pauses.rs), with the planted bug `an-anchored-snapshot-answers-as-a-voter`. Beside it, `anchored_validators_that_were_paused_beside_a_dark_one_resume`.

A second reader, which is a model, read the change and ran nothing. It only ever lowers the stage that peers are told, and the next confirmed round ends that. The model has not been extended to it.
