# Z401: A peer that loses its disk forgets a successor

> 2027-01-08, `f2658f26`. **Fixed.**

## How it showed

In the model of [Z302](Z302-a-restored-row-and-a-displaced-process.md)'s fix. A roll call hears from `f + 1` of a standby's reporters. If `f` lie, and the other has lost its disk since, all consent.

## The cause

A peer that recovered learnt of a successor only from the successor itself. Among seven, it can recover without. It could not take other peers' word for a fence, since a liar could then shut any validator out.

## The fix

The successor signs its fence, in a [tenure](../decisions/tenures.md), and a peer that recovers takes that from anybody.

## What is left

A peer on `8cf3c353` keeps no tenure, and counts among the `f` here. [Z402](Z402-a-key-file-from-before-enrolment.md#what-no-design-closes) has the argument.

## Tests

`a_reporter_that_recovers_without_the_successor_still_knows_of_it` and the test after it, in `traps/takeovers.rs`, each with a planted bug. `no_lost_disk_forgets_a_tenure` in the model.
