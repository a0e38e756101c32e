# Z605: A doubt needed fewer tenures than reports

> 2027-01-08, `e9f4cdf5`. **Fixed.**

## How it showed

A review of [tenures](../decisions/tenures.md) found it by reading, and played it in the simulator. Of seven, a store and key file from before enrolment **voted beside the anchored process.** One honest holder of the enrolment was on an old disk. The other's report arrived, but not its tenures.

## The cause

A doubt that counts doubters needs reports from nearly all. It needed tenures from only `2f + 1`.

## The fix

The same number may be missing from each count. So a doubter is asked for its tenures again once it votes. A first draft left that out, and two tests in `doubts.rs` stalled.

## Tests

`a_doubter_that_counts_doubters_needs_the_tenures_of_nearly_all`, in `traps/tenures.rs`, and a planted bug. The model of tenures has no doubts.
