# Z4803: A resumed snapshot signs a state before its peers have answered

> 2027-01-10, `de08809d`. Rank 3. **Fixed.**

**Found by** a model, [as a tester](../runs/attacking-new-keys.md).

## How it showed

After a pause, a validator with no anchor [must sign nothing](../decisions/images.md#a-pause-is-a-break) until its peers have answered. But one that was working out a checkpoint's state signed it at once, while cut off.

By reading, its original may have given that state up for a better cut's, which need not contain it. If liars have a quorum sign each, checkpoints fork. We did not play that out, since the simulator's snapshots hold no work in progress.

## The cause and the fix

Only the start of an attempt checked for a pause. Now its end waits too.

## Tests

`a_state_that_was_begun_before_a_pause_waits_for_peers_too`, in [`traps/pauses.rs`](../../crates/sim/tests/traps/pauses.rs), failed before that. The planted bug is `a-snapshot-signs-a-state`. No model has this step.
