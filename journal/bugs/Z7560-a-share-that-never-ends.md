# Z7560: Finishing's share keeps a flood waiting for over 30 s

> 2027-01-10, `7632d766`. Rank 2. **Fixed.**

**Found by** a model, as [a second reader](../runs/second-readings-of-0.4.0.md#finishings-share), in the simulator. It came with [Z5503](Z5503-finishing-has-no-share.md)'s fix, and broke D5 and D17.

**How it showed.** While gateways waited 50 ms for them, validators took 39 to 49 s to finish 30,000 abandoned transfers, against 2.2 s with no share.

**Cause.** The share was meant for a machine that is short of time for a few seconds, but had no end.

**The fix.** It holds for 8 s, and then in one period of four. The same floods take 7.9 and 8.7 s.

| Option, each only argued | Why it lost |
|---|---|
| End it after 8 s of one spell | A wait that comes and goes each second would begin ever new spells |
| Lift it for old locks | A collector cannot know how old a holder's locks are |
| Take the share out | It halved finishing's work in a dip, and dips are what miss the second |

**What it cost.** A validator that is slow for longer gives finishing nearly as much of its thread as in 0.3.0. That was not measured at full size.

**The test** is `a_flood_is_finished_in_time_…`, in [`finishing_share.rs`](../../crates/sim/tests/traps/finishing_share.rs). It is the reader's probe, which took 39 s or more before.
