# V1b: Among 100 validators, 18 old disks were enough to spend twice

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

## How it showed

A model that listed the known bugs of `619b9194` saw that this limit was a trade, and not a proof.

## The cause

Doubters counted each other while up to `m = ⌊(f − 1) / 2⌋` peers were missing. Those could be the only voters that remembered.

## The fix

[No peer may be missing](../decisions/whose-answer-counts.md). It now takes `n − 2f` old or lost disks at once, which is 34 of 100: every honest voter of the payment.
What is left cannot be told from a reboot of a network in which nobody paid.

## The cost

With no anchors and ten or more validators, a mass reboot beside even one dark validator waits for it, or for `lantern trust`.

## Tests

`f_old_disks_wait_for_the_one_voter_that_remembers` in `traps/doubts.rs`, with the planted `one-more-may-be-missing`. `an_anchored_reboot_of_all_needs_nobody_beside_f_dark` shows the way round the cost.
