# Z7601: One slow anchor stops others from coming back

> 2027-01-10, `7632d766`. Rank 2. **Fixed.** No release had it.

**Found by** a model, as a tester, on real processes.

## How it showed

Of four anchored validators, one is down. Another's anchor takes 2.5 s for each request, and payments go on. A third restarts, and never votes. `/ready` said only `joining`.

## The cause

Since [Z7445](Z7445-a-short-anchored-snapshot-clears-another.md), a survey waits for a later round of the anchor. It gave up after 1.5 s with no round, and was answered as by one that doubts. With a slow anchor every survey met that.

## The fix

It gives up only once no round has been confirmed for 10 s. That covers the 5 s that a request may take, and a slow sync before it. A restart that a quorum has answered in vain now says so in `/ready`.

Never to give up would have been simpler. But a validator whose anchor is dead would then answer all but surveys, and paused peers would wait for it. A second answer to one question would have needed askers to keep their ids, which 0.3.0 does not.

## What it cost

For the first 10 s after its anchor dies, a validator answers no survey, where that was 1.5 s. One whose every round takes over 10 s still answers as one that doubts.

## Tests

`a_slow_anchor_stops_no_restart`, in [`traps/silences.rs`](../../crates/sim/tests/traps/silences.rs), with the planted bug `a-slow-anchor-is-down`. The finder's scripts now pay: at 2.5 s and 4 s, after a restart of a database, and after a lost disk among six. A slow disk was not run.

Those 10 s brought [Z7791](Z7791-a-dead-anchor-answers-no-survey.md).
