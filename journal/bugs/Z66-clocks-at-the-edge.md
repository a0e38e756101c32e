# Z66: A validator whose clock is almost Δ slow does not come back from a reboot

> 2027-01-02, `6984430`. **Partly fixed.**

**Since [recovery lost its timers](../decisions/recovery-without-timers.md), on 2027-01-08.** An anchored validator needs no clock after a reboot, and the open test passes so. Without an anchor, or after a lost disk, nothing has changed: the design now states the true bound, which is Δ less a message's delay.

**It is a wait, and no wrong answer.** The validator says that it doubts or recovers, and votes by itself once the clocks are closer. No rule can tell the two sides of the bound apart: a peer just under Δ ahead on a slow way out gives the same readings
as one just over Δ ahead on a slow way back. So a rule that refuses all beyond Δ refuses some within it. A wider margin, with a longer quarantine, is the same as a larger Δ. The rest of this page is from before.

## How it showed

In the simulator, an independent reviewer rebooted four validators together, with clocks split two and two exactly Δ apart, which is 2 s. They were not back after 60 s. At 1.9 s apart they were. The design asks only for clocks within Δ.

## The cause

A validator takes a [fence](../../docs/design.md#recovery) after a reboot, or counts one after a lost disk, only once `f + 1` peers show that their clocks are less than Δ ahead of its own (`show_not_slow`, in [`clocks.rs`](../../crates/validator-rules/src/replica/clocks.rs)).
It cannot know when a peer read its clock, so it must assume that this was the moment at which it asked. A peer therefore seems further ahead than it is, by the time that the question took to reach it.

So the true bound is Δ less that delay: 1 ms in the simulator, and by arithmetic a few hundred between continents. Each of the two slow validators has one peer that passes, and needs two. The fast two then lack a quorum.
Nothing is lost, and no answer is wrong. They keep asking, and come back by themselves once the clocks are closer.

## The fix

One was made (`f529ed8`), and undone. A peer also passed if the round trip could explain its excess over Δ, and the validator had since waited for longer than that excess. The test below then passed.
But on one route the same seconds counted as that wait and as the [3Δ of quarantine](../../crates/safety/src/recovery.rs), which is all spoken for, and money could be spent twice ([Z175](Z175-a-fence-that-fell-too-far.md)).

To count the wait afresh whenever a fence falls should close that route. But it was only a delay that the fix cured, and no time was left to attack another.

Keep clocks within a second of each other, which any time service does, or choose a larger Δ in the genesis.

## What it cost

Nothing.

## Tests

`doubters_come_back_with_clocks_at_the_very_edge_of_the_bound`, in `crates/sim/tests/traps/standstills.rs`, has clocks 1,999 ms apart, and is expected to fail. Before it does, it checks that all four vote again once the clocks are 100 ms closer.
Another passes at 1,900 ms. With that comparison loosened by the simulator's 1 ms, as a trial, all four came back. That a lost disk, or one validator alone, waits in the same way is by reading.

## The independent attack

An independent reviewer broke the fix, as above.

## The verdict

A model that wrote none of the argument checked it, by reading. **It holds, for any rule that must refuse every clock beyond Δ.** Readings cannot tell skew from one-way delay, so the bound for joining lies a delay inside the bound for safety.
It does not show that a recovery needs clocks at all. The design states the true bound, so this stays a stated limit.
