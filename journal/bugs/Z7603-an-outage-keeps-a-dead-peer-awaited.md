# Z7603: An outage keeps a dead peer awaited

> 2027-01-10, `7632d766`. Rank 2. **Open.** It is part of [Z7091](Z7091-two-pauses-beside-f-dark.md), and 0.3.0 pays.

**Found by** a model, as a tester, on real processes.

## How it shows

Of four with no anchors, D dies, and C goes down 3 s later. After 40 s, A and B are paused for 10 s, and C returns. Nothing is paid until D returns, or one operator runs `lantern trust`. The documents said that they wait only for those heard in the 10 s before.

## The cause

A peer's silence counts only while a quorum answers, since it may else be our own. D has had 3 s of that.

## Why it stays

A and B see the same messages and clocks in this run. They are cut off from D, and 3 s later from C, and are snapshotted after 40 s. They reach D again, and the three pay. A and B go back, and reach only C.
If they resume in the first run, they do in this one, and the slot is spent twice. So the only choice is which of the two to break, and a second receipt is worse.

| Cure | Why not |
|---|---|
| Count all silence | Any partition of 10 s would drop every witness. `a_second_pause_or_being_cut_off_drops_no_witness` forbids that |
| Count all silence that began while a quorum answered | It spends twice in the run above. It also needs one more timer, and the stall remains if C goes down a little sooner |

Neither was built. The documents now say what is counted, and `/ready` names D.

## Tests

In [`traps/silences.rs`](../../crates/sim/tests/traps/silences.rs), `two_that_were_paused_in_an_outage_resume_without_one_that_died_just_before_it` shows it, and is expected to fail. `two_snapshots_from_that_outage_wait_for_their_witness` plays the other run from the same state.
