# Z66: A validator whose clock was almost Δ slow did not come back from a reboot

> 2027-01-02, `f529ed8`. **Fixed.**

## How it showed

In the simulator, an independent reviewer rebooted four validators together, with clocks split two and two exactly Δ apart, which is 2 s. They were not back after 60 s. At 1.9 s apart they were. The design asks only for clocks within Δ.

## The cause

A validator takes a [fence](../../docs/design.md#recovery) after a reboot, or counts one after a lost disk, only once `f + 1` peers show that their clocks are less than Δ ahead of its own.
It cannot know when a peer read its clock, so it must assume that this was the moment at which it asked. A peer therefore seemed further ahead than it was, by the time that the question took to reach it.

## The fix

[A peer also passes](../../crates/core/src/validator/replica/clocks.rs) if the round trip can explain its excess over Δ, and the validator has since waited for longer than that excess. At most Δ is excused.

Safety rests on the wait alone. The old rule made sure that the fence was past an honest peer's clock when the validator began to rejoin, which is after the 3Δ of quarantine. A fence that may be `d` lower, but is taken over `d` later, is past that same reading.
The wait counts from that beginning, and starts again if a peer exposes an old disk.

## What it cost

Only a validator at the edge waits longer, until its next question about the time or so. One whose clock is beyond the bound by less than a message's delay may now join too. It refuses new batches as early, like any with a slow clock.

## Tests

`and_with_clocks_at_the_very_edge_of_the_bound`, in `traps/standstills.rs`, was expected to fail, and now passes. The next one has one validator alone, after a reboot or a lost disk, on links of up to 150 ms. It comes back from exactly Δ behind, and not from 2.4 s.
`a_clock_that_may_be_too_slow_passes_only_once_it_has_waited_as_long`, in the replica's tests, holds the wait to the millisecond. No real process was run at the edge.
With this fix and Z173's, 3,000 seeds with reboots, silent rollbacks and clock steps broke no promise.

## The independent attack

Nobody has attacked it yet.
