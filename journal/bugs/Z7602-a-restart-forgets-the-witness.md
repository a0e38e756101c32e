# Z7602: A restart forgets the witness, and two snapshots spend twice

> 2027-01-10, `7632d766`. Rank 1. **Fixed.** It widened [Z7000](Z7000-two-snapshots-clear-each-other.md), all of which 0.3.0 has.

**Found by** a model, as a tester, on real processes.

## How it showed

There are no anchors. A restarts in the half second in which it cannot reach C. A and B are snapshotted, and pay with C. They go back while C is cut off, and the slot gets a second receipt.

## The cause

A process waited for those that it had lately heard, and began with nobody. So a lack of evidence excused a peer.

Its twin: after an outage, the first quorum to answer put every slower peer out of touch.

## The fix

By [one rule for pauses](../decisions/one-rule-for-pauses.md), it waits for every peer unless it has evidence that this one is dark.

## What it cost

After an outage, a peer that died in it is waited for until a quorum has answered for 10 s.

## Tests

In [`traps/silences.rs`](../../crates/sim/tests/traps/silences.rs): `a_restart_forgets_no_witness`, `nor_does_the_end_of_an_outage` and `one_that_was_dark_and_has_answered_is_a_witness_after_a_restart`. The planted bugs are `a-restart-forgets-the-witness` and `a-pause-is-a-peers-silence`, and the model's flaw is `RestartForgetsTheWitness`. In the finder's script both now wait.
