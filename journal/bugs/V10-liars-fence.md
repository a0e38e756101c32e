# V10: A liar's fence refuses batches that are within both bounds

> 2027-01-02, `c5ff2a6`. **Fixed.**

## How it showed

A gateway's clock was 1.9 s behind, and its batch took 1.3 s. After a liar had asked for a fence, an honest validator answered `Fenced`.

## The cause

A peer could have a validator fence at W before its clock. That allowed for the batch's delay, and not for its gateway's skew.

## The fix

A fence must be Δ + W old: `Parameters::fence_age`. The simulator's liars ask for the new bound.

## What it cost

A recovery or a reboot takes Δ longer, which is 2 s.

## Tests

`a_liars_fence_stops_no_batch_that_is_within_both_bounds`, which failed before the fix.

## The independent attack

The test fails with the old bound. By reading, both kinds of report raise a fence through the one check, and the asker waits for the same age. Nothing was found.

A second reviewing model ran it in the simulator, with both kinds of report and fences from 0 to 5,050 ms old, against a batch from a clock Δ behind that took 2,950 ms. It always got its vote, while one that was 200 ms older could be fenced:
`no_fence_that_a_liar_may_ask_for_stops_a_batch_at_the_edge_of_both_bounds`. Slower batches are [Z72](Z72-a-liar-fences-out-a-slow-link.md).
