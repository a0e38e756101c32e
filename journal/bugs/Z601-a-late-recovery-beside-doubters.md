# Z601: A recovery that begins late leaves doubters waiting

> 2027-01-08, `e9f4cdf5`. **Open.**

## How it showed

In seed 1061, with anchors and takeovers. Of four validators, 1 and 3 doubt their disks because their rows were emptied. Validator 2's takeover was undone, and it begins to recover only once the calm has begun.
Three of four are then away, and no payment ends. No safety check fails. The seed passed before [tenures](../decisions/tenures.md), which change every schedule, and let peers hear of a standby sooner.

## Why it is open

By its narration alone, this is the stated wait: a recovery that is only suspected gives doubters no excuse, so they need `lantern trust`. The simulator's operators seem not to count validator 2 as away, as in [Z463](Z463-a-split-roll-call.md).
That has not been traced, and the remedy has not been tried on this seed.

## Tests

`a_recovery_that_begins_late_leaves_no_doubter_waiting`, in `seeds.rs`, is expected to fail.
