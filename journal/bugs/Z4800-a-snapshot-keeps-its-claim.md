# Z4800: A snapshot from a recovery joins the life that its original voted in

> 2027-01-10, `de08809d`. Rank 1. **Fixed.**

**Found by** a model, [as a tester](../runs/attacking-new-keys.md).

## How it showed

A validator with no anchor, or a seat's new key, starts on an empty store and claims a life. A snapshot of its memory is taken. It is admitted, and votes. The snapshot is resumed a minute later, with every peer in reach.
It sees its clock jump, hears its peers, is admitted in that same life, and votes for a rival. With one liar among four, that is two receipts for one slot.

## The cause

A restart forgets a claim, and a pause did not. A report lists the locks from before the claim was lodged, so none has what the original went on to lock. And no position exposes a store that is already known to be lost.
A snapshot from before the claim has the same entropy as its original, so by reading it could draw the same life too.

## The fix

A pause ends a claim that is not yet admitted, and stirs both clocks into the entropy. The next claim gets new reports. So this rests on no peer's having followed the log.

**The cost.** A recovery that is paused for 8 s after its claim waits another grace, which is about 8 s. A load of its store that takes that long counts too.

**What lost.** Letting a position in the claimed life expose it. That would leave it within [V1a](V1a-a-witness-vouches-for-an-old-disk.md)'s limit, which a process that does not vote has no need of.

## Tests

`a_snapshot_of_a_recovery_claims_another_life`, in [`traps/pauses.rs`](../../crates/sim/tests/traps/pauses.rs), gave the two receipts. The two after it held before the fix: a doubter is exposed by a position, and an anchored process by its row.
The simulator's snapshots get new entropy, so that part has a unit test. [The model](../../crates/model/src/images.rs) has `KeepsItsClaim`. The planted bugs are `a-claim-outlasts-a-pause` and `snapshots-draw-the-same-lives`.
