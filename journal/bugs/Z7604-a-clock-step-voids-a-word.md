# Z7604: A step of the clock voids an operator's word

> 2027-01-10, `7632d766`. Rank 2. **Fixed.** No release had it.

**Found by** a model, as a tester, on real processes.

## How it showed

One of four is down, and the other three reboot with `lantern trust` or `trust_disk`. NTP steps two clocks by 20 s. Nothing is paid in 60 s.

## The cause

The step counts as a pause, so those two answered as ones that doubt. Only a voter had a way to end a pause without sure peers.

Its twin: a restart with `trust_disk` did not end a pause that was logged.

## The fix

By [one rule for pauses](../decisions/one-rule-for-pauses.md), a start on a word counts every peer as dark until it votes. A quorum must still answer afresh, and its claim still ends at the pause.
The dark peers alone would have mended the script. But a word is mostly given for a peer that did not come back from the same reboot, and that one is not dark.

## What it cost

The word says a little more: that no snapshot from before the next vote will start, where it said no earlier one. No design can avoid that, since such a snapshot looks just like the step. 0.3.0 let any snapshots clear each other.

## Tests

In [`traps/silences.rs`](../../crates/sim/tests/traps/silences.rs): `a_step_of_the_clock_voids_no_word` and `a_standing_word_ends_a_pause_at_the_next_start`. The planted bugs are `a-pause-voids-a-word` and `a-word-outlasts-its-start`, and the model's flaw is `FalseWord`. The finder's script now pays with either word.
