# Z4622: A resumed snapshot forgets its pause at a restart

> 2027-01-10, `5e0e1951`. Rank 1. **Fixed.**

**Found by** a model, [as a tester](../runs/attacking-the-new-rules.md).

## How it showed

An old snapshot of an unanchored validator's memory is resumed, and [sees its clock jump](../decisions/images.md#a-pause-is-a-break). Before its peers answer, it takes in receipts until its log is longer than the one that they followed. Then its process is restarted.
The witness came back with the snapshot, so that is a plain restart. With every peer in reach it joined and voted for a rival, and one liar made two receipts for one slot.

## The cause

Where its log ended at the pause was only in memory. The start took the whole log for one that it could have signed. A restart's own end has long been logged, for just this reason.

## The fix

A voter logs that end at a pause, in the record that a restart uses, and clears it once peers have answered. It signs no position until that is durable, or a crash would make a whole disk look old. Loading the store again keeps the pause.

**The cost.** Two small records for each pause. The format is unchanged.

**What it leaves.** A peer that answers only after `n − f − 1` others may come too late to expose it. That is within [V1a](V1a-a-witness-vouches-for-an-old-disk.md)'s limit. No model has this step. [A fresh reader](../runs/attacking-new-keys.md) found no fault in the fix, and two beside it.

## Tests

`nor_does_a_restart_forget_where_it_was_paused`, in [`traps/pauses.rs`](../../crates/sim/tests/traps/pauses.rs), gave the two receipts before the fix. `a_restart_after_a_true_pause_finds_no_old_disk` guards the other way.
