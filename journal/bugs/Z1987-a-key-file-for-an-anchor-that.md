# Z1987: a key file for an anchor that the validator never started on was never barred

> 2027-01-09, `8c27150a`. Rank 1. **Fixed.**

## How it showed

A model found it, while testing the fixes that followed `8c27150a`. A key moved from anchor A to B, and the standby got the new file. B was down before the first start, so the key moved on to C. When B returned, the standby voted. With one liar, two receipts verified.

## The cause

A leaving was told only if peers held an enrolment for it to end. They held none for B, so B's file and C's followed the same leaving.

## The fix

That condition is deleted. Every `anchor leave` signs a leaving above all that the key file, the log and the peers show.

Its twin needs no leaving: an older copy of the key file is enrolled in a second anchor. `anchor enrol` now refuses an anchor with no row while the peers or the store hold an enrolment.

## What it cost

`anchor leave` on a standby ends the key's present anchor too, if no process has started on that yet. If the key runs with none, it costs one recovery.

An enrolment tells no peer until it starts. So two copies of a key file, on two stores, can still be enrolled in two anchors before either starts. The guide forbids that.

## Tests

`a_key_file_for_an_anchor_that_never_ran_is_barred` in `traps/rivals.rs`, with the planted bug `a-leaving-ends-only-an-enrolment-that-ran`. `a_key_is_enrolled_again_only_once_peers_bar_its_earlier_files` in `cli/tests/anchor/leaving.rs`. The model `moves`.
