# Z66: A validator whose clock is almost Δ slow does not come back from a reboot

> 2027-01-02, `6984430`. **Fixed.**

## How it showed

In the simulator, a model that reviewed the code rebooted four validators together, with clocks split two and two exactly Δ apart, which is 2 s. They were not back after 60 s. At 1.9 s apart they were. The design asks only for clocks within Δ.

## The cause

A fence counts only once peers show that the clock it came from was not Δ slow. A validator must assume that a peer read its clock when it was asked, so the peer seems further ahead than it is, by the question's delay.

## The fix

A first fix (`f529ed8`) let such a peer pass after a wait. Those seconds also counted as the quarantine, and money could be spent twice ([Z175](Z175-a-fence-that-fell-too-far.md)). It was undone, and the wait was then taken to be needed, since no reading tells skew from delay.

But nothing requires the fence to come from the clock as it reads. If peers do not confirm its own time, the validator tries one that is later by the lesser of W and Δ. The test for a fence is unchanged, and a higher fence covers more.

## What it cost

Such a validator votes 2 s later, by default.

## Tests

`doubters_come_back_with_clocks_at_the_very_edge_of_the_bound` in `traps/standstills.rs`, which had been expected to fail. `among_seven_two_slow_clocks…` in `traps/amnesia.rs` checks that the fence is the higher one, with a planted bug. The test that demanded the wait at 1,999 ms now demands it at 3,999 ms.
