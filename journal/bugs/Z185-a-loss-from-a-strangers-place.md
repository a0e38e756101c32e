# Z185: A loss was recorded from a stranger's place, and the cursor skipped a payment

> 2027-01-02, `f38c1b5`. **Fixed.**

## How it showed

An independent model suspected it by reading, and another showed it with four scripted validators. A subscriber missed a payment, and was told of no gap.
It takes much. One validator lies, two lose their feeds, and the fourth is put on an older disk, prunes it, and gets the newer back. The subscriber has a backlog meanwhile, and then moves to another gateway.

## The cause

A validator on an older disk answers every place beyond that disk's end with the same page. So one poll serves all such holes, also those that begin before the poll's own place, which any subscriber can choose.
If the page told of a gap, each was given a loss from the poll's place. A cursor stays before a loss, but that was now past the start of the hole. On the newer disk it skipped what lay between.

## The fix

The loss begins at the hole's start, if that is earlier (`start_of_loss`, in [`holes.rs`](../../crates/gateway-rules/src/feed/holes.rs)). That holds for pages of receipts and of notices.

## What it cost

Nothing. A cursor goes back no further than what its subscriber has yet to be shown.

## Tests

`a_loss_that_was_found_from_a_strangers_place_hides_no_payment`, in `gateway-rules/tests/gateway/feed.rs`, failed before the fix. The payment is now shown, with no gap, whichever validator keeps it.

## The independent attack

A reviewing model read every other place that records a loss, and found none that takes a stranger's position. The test fails again with the fix taken out.
In 1,500 random runs, the only validator that could show a payment swapped disks and pruned, while strangers invented cursors and the subscriber paused and changed gateways. None missed a payment without a gap, and 1,291 had no gap.
That is weak evidence, since the same runs did not find this bug with the fix taken out.
