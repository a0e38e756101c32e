# Z1084: Every reboot buys the whole stake again

> 2027-01-09, `a7b1dd2f`. Rank 2. **Fixed.**

A model found it, as a tester of `a7b1dd2f`. A service in lane 1 paid a stake to `stake_address`. Each later reboot cost 256 reserves.

## The cause

Only lane 0's stake carries over, and not even that while a deadlock holds a closed lane. But the service named the present lane's address, and opened a lane at each resumption.

## The fix

It uses lane 0's address while no closed lane holds anything. Otherwise resuming keeps a lane that has a stake, and sends [fillers](U1-resuming-after-a-loss-can-pay-twice.md).

## What it cost

A stake that is already in a later lane is bought once more. Beside a deadlock, a new contest or `open-lane` still buys it again, since the protocol ends a stake with its lane.

## Tests

`depth_is_bought_where_it_outlasts_the_lane` and `resuming_beside_a_deadlock_keeps_the_lane_that_has_the_stake`, in [`thaws.rs`](../../crates/merchant/tests/service/thaws.rs).
And `a_later_lanes_stake_is_bought_again_where_it_lasts`, in [`treasury_lanes.rs`](../../crates/cli/tests/treasury_lanes.rs).
