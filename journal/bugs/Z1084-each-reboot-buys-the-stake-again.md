# Z1084: Every reboot buys the whole stake again

> 2027-01-09, `a7b1dd2f`. Rank 2. **Partly fixed.**

A model found it, as a tester of `a7b1dd2f`. A service in lane 1 paid a stake to `stake_address`. Each later reboot cost 256 reserves.

## The cause

Only lane 0's stake carries over. But the service named the present lane's address, and bought lost depth there.

## The fix

It uses lane 0's address for both, while no closed lane holds anything.

## What it cost

A stake that is already in a later lane is bought once more. While a deadlock holds a closed lane, no stake carries over, so each opening still buys it again.

## Test

`depth_is_bought_where_it_outlasts_the_lane`, in [`thaws.rs`](../../crates/merchant/tests/service/thaws.rs).
And `a_later_lanes_stake_is_bought_again_where_it_lasts`, in [`treasury_lanes.rs`](../../crates/cli/tests/treasury_lanes.rs).
