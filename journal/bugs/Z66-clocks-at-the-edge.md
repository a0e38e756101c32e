# Z66: A validator whose clock is almost Δ slow does not come back from a reboot

> 2027-01-02, `fcfaaf3`. **Open.**

## How it showed

In the simulator, an independent reviewer rebooted four validators together, with clocks split two and two exactly Δ apart, which is 2 s. They were not back after 60 s. At 1.9 s apart they were. The design asks only for clocks within Δ.

## The cause

A validator takes a [fence](../../docs/design.md#recovery) after a reboot, or counts one after a lost disk, only once `f + 1` peers show that their clocks are less than Δ ahead of its own (`show_not_slow`, in [`clocks.rs`](../../crates/core/src/validator/replica/clocks.rs)).
It cannot know when a peer read its clock, so it must assume that this was the moment at which it asked. A peer therefore seems further ahead than it is, by the time that the question took to reach it.

So the true bound is Δ less that delay: 1 ms in the simulator, and by arithmetic a few hundred between continents. Each of the two slow validators has one peer that passes, and needs two. The fast two then lack a quorum.
Nothing is lost, and no answer is wrong. They keep asking, and come back by themselves once the clocks are closer.

## The fix

None was made, since no small one plainly keeps the argument for safety.

- To allow for the delay would accept a clock that really is over Δ slow, and so a fence that may be too low. The [3Δ of waiting](../../crates/safety/src/recovery.rs) before a fence is all spoken for. That wait would have to grow, at every reboot, by a bound on the delay.
- To take the fence from peers' clocks changes what liars can do to it, and needs a new argument.

Keep clocks within a second of each other, which any time service does, or choose a larger Δ in the genesis.

## What it cost

Nothing.

## Tests

`and_with_clocks_at_the_very_edge_of_the_bound`, in `crates/sim/tests/traps/standstills.rs`, has clocks 1,999 ms apart, and is expected to fail. Before it does, it checks that all four vote again once the clocks are 100 ms closer.
The test before it passes at 1,900 ms. With that comparison loosened by the simulator's 1 ms, as a trial, all four came back. That a lost disk, or one validator alone, waits in the same way is by reading.

## The independent attack

There is no fix to attack.
