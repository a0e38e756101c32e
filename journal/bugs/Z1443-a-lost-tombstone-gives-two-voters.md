# Z1443: After a move to another anchor, a restore of the old one lets a standby vote beside the validator

> 2027-01-09, `d4ce3c25`. Rank 1. **Fixed.**

## How it showed

A model found it, as a tester of `d4ce3c25`. A validator moved from anchor A to B. A was restored from before the move, or its row was deleted. A standby with the earlier key file then claimed that row, recovered, and voted beside the validator.

## The cause

Only the tombstone said that the key had left A. Peers dropped the farewell once the next enrolment outranked it.

## The fix

Peers already keep, and pass on, each key's latest tenure with no anchor. A farewell now takes that place, so even peers on `619b9194` keep it. The key file notes when it was enrolled. A process that is shown such a tenure from after that time is barred, and tells nobody of its own.

To name the anchor in each tenure was weighed. But the stale process can sign a greater tenure before it has heard of any, and so erase the true one.

## What it cost

An enrolment on a clock that is behind the key's last tenure is barred. Its log says to check the clock, leave and enrol again.

## What is left

A move that was made on `619b9194`, or with `--lost` and no peers, left no such farewell. There only [the lookout](U2-a-twin-goes-unnoticed.md) stops one of the two.

## Tests

`a_key_file_for_an_anchor_that_the_key_has_left_is_barred` in `traps/rivals.rs`, in which every peer loses its disk in turn, with a planted bug. With real processes, `an_old_key_file_does_not_end_a_later_enrolment`.
