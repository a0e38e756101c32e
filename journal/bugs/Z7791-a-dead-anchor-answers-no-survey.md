# Z7791: A validator whose anchor dies shuts its port before it answers a survey

> 2027-01-10, `19b84eac`. Rank 2. **Partly fixed.**

**Found by** a model, as a tester of the fixes.

**How it showed.** Among four, two are paused for 10 s, and another's anchor dies just before they wake. In 5 runs of 20 nothing was paid until the database was back. It came with [Z7601](Z7601-a-slow-anchor-stops-others.md)'s fix.

**Cause.** The rules called an anchor down after 10 s, and only then answered surveys. The driver turns callers away after 10 s too, so the two raced.

**The fix.** The driver waits 13 s. We first had the rules wait 7 s, and `a_slow_anchor_stops_no_restart` then failed, since an answer can wait for two slow rounds.

**The cost.** Callers of a validator whose anchor has failed try its standby 3 s later.

**What is left.** In six reruns, every payment came, but five took 8 to 11 s, since the paused still wait until the anchor is called down. The script allows 5 s, so it still shows the bug.

**The test** is an assertion beside `SHUT_AFTER`, in [`anchor.rs`](../../crates/node/src/anchor.rs), which does not compile with the old figure. No test in CI plays the race.
