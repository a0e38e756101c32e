# KN1: More than `f` old disks that start at once look like a reboot

> 2027-01-10, `6b8a55a2`. Rank 2. **Open.**

**Found by** a model, as a tester, by reading. Porting a trap of version 1 then showed it in the simulator.

## How it shows

With no anchors, more than `f` validators start at once on old disks, and nobody runs `lantern recover`. Each doubts, hears from every peer, and counts the others that doubt. A payment that only they and `f` liars had signed can then get a rival.

A store that is lost, or has been declared old, reports no locks, so it is one of those seats even if it is whole. Among seven, two old disks and one needless `lantern recover` are enough. Version 1 waited there.

## The cause

Count b, in [`admission.rs`](../../crates/safety/src/lives/admission.rs), is safe while at most `f` seats have lost their memory at once.

## Tests

`a_peer_that_recovers_on_a_whole_store_is_not_passed_over`, in [`traps/doubts.rs`](../../crates/sim/tests/traps/doubts.rs), is expected to fail.
