# Z1715: `lantern trust` adopts the tenure of a standby that still runs, and two receipts for one slot verify, with no liar

> 2027-01-09, `d4ce3c25`. Rank 1. **Fixed.**

## How it showed

A model found it, while testing the fixes that followed `d4ce3c25`. With no anchors, two of four validators rebooted, and their standbys waited to recover. After a truthful `lantern trust`, all six processes voted. Two receipts for one slot verified, with no liar.

## The cause

A trusted start signed the standby's very tenure. Both then owned it, so neither had a rival.

## The fix

A first fix had the start add one to a rival's tenure, once. Two trusted copies then signed the same tenure, a tie went unseen, and the word could be spent on the lesser of two rivals. To delete the rule stalls a validator that is trusted after booting the wrong disk.

Now a trusted start takes the key as any other process does. It signs above all that it is shown, and joins only once `2f` peers hold that, or `2f + 1` among more than `3f + 1`. Each tenure with no anchor holds a random number, and a voter stops for any greater one. [The rules of tenures](../decisions/tenures-without-clocks.md) have the argument.

## What it cost

One more exchange with each peer at a trusted start. A standby that still waits gives way. Two that have joined both vote until one has asked a peer, which is [U2](U2-a-twin-goes-unnoticed.md).

## Tests

In `traps/rivals.rs`: `a_trusted_start_and_a_waiting_standby…`, `two_trusted_copies…` and `a_trusted_start_passes_every_earlier_process`, with two planted bugs. `model/tests/rivals.rs` checks the rules on any clocks.
