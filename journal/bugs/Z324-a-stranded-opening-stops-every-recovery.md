# Z324: One stranded opening stopped every recovery and reboot

> 2027-01-08, `bab063bd`. **Fixed.**

## How it showed

It was found by [attacking lanes](../incidents/attacking-lanes.md), before any release. An owner staked two reserves, which gave a window of 24 lanes. It split the votes on an opening of lane 20, and then opened lane 1. After that, a validator that lost its disk or rebooted refused every peer's report, and did not vote again. No validator had to lie.

## The cause

Recovery refuses a report whole if it has a lock that no honest validator can hold. It judged an opening by the window of the row that is below it *now*. Lane 1 had no stake, so its window ended at lane 9.
The check rests on limits that never fall. Lanes broke that in a second way too: a spent lane lost lane 0's stake, while a peer that lagged could still hold its long run.

## The fix

An opening is believed if any row below it has it in its window (`was_ever_near`, in [`lanes.rs`](../../crates/safety/src/lanes.rs)). A spent lane keeps lane 0's stake, with which it can lock nothing.

## What it cost

Up to 64 rows are looked at for a reported opening. A liar can plant no opening that its owner's stakes could not have got locked.

## Tests

The staked owner's storm in [`storm.rs`](../../crates/sim/tests/traps/lanes/storm.rs), both tests in [`windows.rs`](../../crates/sim/tests/traps/lanes/windows.rs), and `a_report_may_hold_the_openings_of_any_row_that_was_below_them_and_no_farther_ones` in [`tests.rs`](../../crates/safety/src/lanes/tests.rs).

## The independent attack

Whoever found it wrote the fix. [A second reader](../incidents/attacking-lanes.md#a-second-reading) found no fault in it, by reading only.
