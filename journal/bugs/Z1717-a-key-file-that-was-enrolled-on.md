# Z1717: A key file that was enrolled on a fast clock escapes its bar, and signs rivals

> 2027-01-09, `d4ce3c25`. Rank 1. **Fixed.**

## How it showed

A model found it, while testing the fixes that followed `d4ce3c25`. `init` ran an hour fast, and the key later moved to another anchor. The old database was restored, and a standby with the earlier key file signed rivals beside the validator.

## The cause

The key file held the clock's time, and only a leaving from after that barred it. A farewell comes just after the key's last tenure.

## The fix

The file holds no time. It names the key's last leaving, as `anchor_after`, which the command reads from its log and its peers. The enrolment's tenures are no lower than that, so their farewell is higher. `anchor_since`, which no release wrote, is ignored.

To put the time of leaving in the farewell was weighed. That compares two clocks again, and a fast one would block the next move.

## What it cost

`lantern anchor enrol` asks the peers, for up to 10 s. If neither they nor the store show the last leaving, the new file is barred, until the key leaves and enrols again.
So it is if a copy of the store from between leaving and enrolling starts, and tells a peer of itself before it hears of the enrolment. That needed `--alone` before.

## Tests

`the_clock_at_an_enrolment_neither_lifts_a_bar_nor_brings_one` in `traps/rivals.rs`, with a planted bug.
