# Z7000: Two resumed snapshots clear each other

> 2027-01-10, `6b8a55a2`. Rank 1. **Partly fixed.**

**Found by** a model, as a reviewer, by reading (Z6005). Another, as a tester, showed it on real processes.

## How it showed

Four validators have no anchors, and nobody lies. A, B and C settle a payment that D misses. A and B go back to snapshots of memory, and C is cut off. Both notice the pause, and vote again within 4 s. A gateway then gives a stale read, and a second receipt.

## The cause

A paused process gave *reports* as one that doubts, but answered *surveys* as a voter. So each counted the other as one that cannot have forgotten.

## The fix

One function, `stage_for_peers`, now gives both answers. It also covers a restart before peers have answered, which the tester had not tried: the log notes the pause, in the field that held version 1's fence, so 0.3.0 still reads it.

We first had the pause lapse the witness. But a load during a pause then took a needless new life, which three seeds showed.
A voter in life 0 has no claim, so a paused one looks like a doubter that has yet to make one. Count b now waits one grace for that claim, and then takes it for life 0. Its report must name that life, so this is only a matter of liveness.

## What it cost

Validators with no anchors that are paused for 8 s together, or whose clocks jump so far, need an answer from every peer that they were in touch with, once they and the silent number `f + 2`: [Z7091](Z7091-two-pauses-beside-f-dark.md). We first wrote that it takes over `f` paused, which was wrong. Beside a dark one, that takes `lantern trust`, as after a reboot. A test had demanded the opposite. Nothing was added to a payment's path.

## What is left

**`3086098d` reopened a part, to end [Z7091](Z7091-two-pauses-beside-f-dark.md)'s halt. It takes no liar.** C has been down for 10 s when A and B are snapshotted. C returns, and A, B and C pay while D is cut off. C is cut off, and A and B go back. They were not in touch with C, so they do not wait for it, and the slot is spent again.
To those in reach, that looks like two plain pauses beside a dark validator, after which payments must go on. Anchors avoid it.

Since [one rule for pauses](../decisions/one-rule-for-pauses.md), it takes exactly this. Over `f` go back or lie. Every signer that remembers is silent afterwards, and was *dark* to one snapshot as that was taken.
So it had been silent to that store for 10 s while a quorum answered, or ever since the founding, and had not answered since, whatever restarts came between. Or that snapshot is from between `lantern trust` and the next vote, which makes the word false.

[V1a](V1a-a-witness-vouches-for-an-old-disk.md): liars can clear a snapshot, and so can peers that all missed the payment. A snapshot that is killed before it has logged its pause is an exact image. Peers on 0.3.0 still answer as voters.

## Tests

`two_snapshots_do_not_clear_each_other`, in [`traps/pauses.rs`](../../crates/sim/tests/traps/pauses.rs), with the planted bugs `a-snapshot-answers-as-a-voter` and `a-restart-clears-a-snapshot`. [A model](../../crates/model/src/snapshots.rs) checks the count among four to seven.
`nor_do_two_that_were_out_of_touch_with_the_witness` shows the part that is open, and is expected to fail.
