# U58: The lab could hide a failure to finish

> 2027-01-09, `619b9194`. Rank 3. **Partly fixed.**

## How it showed

A model listed it, as a tester of `619b9194`. It was found by reading. The lab sends a crashed transfer again if it was lost with its holders' disks, and could do so when validators should have finished it.

## The cause

- It passed over a validator that was down, which may hold the transfer.
- It took a holder's silence for its absence. So one that ran for minutes, and was then wiped, was excused.
- A load that is told of faults asked nobody at all. A restored backup, or a peer, may still have the lock.

## The fix

Every honest validator must say that it lacks the transfer, however long it is away. One that has it becomes a holder, and must finish it or lose it in turn.
A holder is not excused if its connection outlasts `delay_ms`, or if a later one is silent for that long and then breaks.

## What is left

A scenario's load cannot tell a holder that is cut off from it from one that is down. A load that is told of faults excuses a sole holder however long it ran, since chaos may have kept it from its peers.
In both cases every copy of the transfer is gone, so P6 promises nothing, but a delay before the loss goes unseen.

## What it cost

A lost transfer is sent later while any honest validator is away. A scenario that pauses a sole holder, and then wipes it, would fail wrongly. A second holder gets a fresh `delay_ms` in which to lose its disk, which is a little weaker than before.

## Tests

`crates/lab/src/load/lost/tests.rs`. Three of its four tests fail with the old rules put back. Z861's test on real processes passes unchanged. No file in `scenarios/` was played for this.
