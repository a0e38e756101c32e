# Z1986: the first recovery after `anchor leave` joins on a stale fence

> 2027-01-09, `8c27150a`. Rank 1. **Fixed.**

## How it showed

A model found it, while testing the fixes that followed `8c27150a`. Its disk hung as it logged its tenure, and a standby took over, voted and died. The validator then joined on its old fence. With one liar, two receipts verified.

## The cause

That tenure bears the time of the leaving, where any other store's bears the farewell's. So it outranks the later one, and seems to have no rival.

## The fix

With no anchor, a later tenure is a rival even if ours outranks it. So the validator gives way to the standby, as in any other recovery, and takes a new fence at its restart.

A first try only made the fence stale. Its trap passed, but the script still showed the bug, so it was undone. The likely reason is that the validator heard of the standby while its disk hung, and signed again before the standby voted.

We also weighed giving both the farewell's date. But the later date is what bars an enrolment that no peer heard of.

## What it cost

A liar that keeps the tenure of a barred copy can stop the validator once, as it can with any standby's.

## Tests

`the_first_recovery_after_a_leaving_fences_off_a_later_standby`, in `crates/sim/tests/traps/rivals.rs`, with the planted bug `a-leaving-hides-a-later-standby`. It now also demands that the process gives way. The model `rivals` had assumed that a later tenure is a greater one.
