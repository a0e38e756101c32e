# Z603: A fence from a fast clock hid later successors

> 2027-01-08, `e9f4cdf5`. **Fixed.**

## How it showed

A review of [tenures](../decisions/tenures.md) found it by reading, and played it in the simulator. A recovery began on a clock that was an hour fast, beside a dark peer. The clock was set, and it joined.
A standby later took over and voted, and the row was restored. The first process then gave **a second vote**, though nobody lied.

## The cause

It had logged the fast fence as its own, and so asked peers only about later ones. A standby's tenure passes that fence only if it is shown the old tenure before it signs. One lost answer from each peer prevents that.

## The fix

When a recovery's fence falls, so does the one that it has logged. No honest peer took the higher one, and since [Z602](Z602-a-pocketed-tenure-from-a-fast-clock.md) no tenure holds it. A lower one can only draw more objections.

## Tests

`a_fence_from_a_fast_clock_hides_no_later_successor`, in `traps/takeovers.rs`, and a planted bug. The model of tenures has no clocks.
