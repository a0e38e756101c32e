# Z1861: A recovery never ends if each tick takes longer than Δ

> 2027-01-09, `1594ef53`. Rank 3. **Fixed.**

## How it showed

The model that fixed [Z1860](Z1860-a-standby-keeps-a-stale-fence.md) found it while attacking that fix. In the simulator, with a Δ of 8 ms, a validator that had lost its disk never voted.

## The cause

It took a fence in one tick, and signed for it in the next. By then the fence had passed, so it took another.

## The fix

It signs in the same tick.

## What it cost

Nothing.

## Tests

`a_fence_that_passes_within_a_tick…` in `traps/rivals.rs`.
