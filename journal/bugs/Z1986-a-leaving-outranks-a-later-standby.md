# Z1986: the first recovery after `anchor leave` joined on a stale fence

> 2027-01-09, `8c27150a`. Rank 1. **Fixed.**

## How it showed

A model found it, while testing the fixes that followed `8c27150a`. Its disk hung as it logged its tenure, and a standby took over, voted and died. The validator then joined on its old fence. With one liar, two receipts verified.

## The cause

That tenure bears the time of the leaving, where any other store's bears the farewell's. So it outranked the later one, and seemed to have no rival.

## The fix

A later fence with no anchor makes ours stale, even if ours outranks it. Peers already keep and show that one. We weighed giving both the farewell's date, but the later date is what bars an enrolment that no peer heard of.

## What it cost

Nothing.

## Tests

`the_first_recovery_after_a_leaving_fences_off_a_later_standby`, in `crates/sim/tests/traps/rivals.rs`, with the planted bug `an-outranked-standby-leaves-a-fence-fresh`. The model has no leavings.
