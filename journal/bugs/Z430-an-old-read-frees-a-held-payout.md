# Z430: A read from before a second thaw freed a held payout

> 2027-01-08, `f2658f26`. **Fixed.**

## How it showed

It was found by reading. Lane 0 is spent, and a payout is signed in lane 1. While the service reads its closed lanes, it, or another instance, closes lane 1.
The payout is then signed again in lane 2, though lane 1 still holds the money for its first transfer. So it can be paid twice.

## The cause

The review of held payouts took its rows from before the thaw, and the highest lane from after it. Lane 1 was then below the highest and had no row, which is how a lane looks that never opened.

## The fix

The review is told below which lane its rows are complete, and judges nothing from there up.

## Tests

`a_read_from_before_its_lane_closed_frees_no_held_payout`, in [`thaws.rs`](../../crates/merchant/tests/service/thaws.rs).
