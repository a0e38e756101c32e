# Z7600: Two paused validators that restart wait for one that is long dark

> 2027-01-10, `7632d766`. Rank 2. **Fixed.** No release had it.

**Found by** a model, as a tester, on real processes.

## How it showed

Of four with no anchors, one has been down for 25 s. Two others are frozen for 10 s, and restarted. Nothing is paid in 60 s. The same follows if they restart first, and are paused as they wait for the third.

## The cause

The log noted the pause, but not who was in touch. And the rule for those in touch covered only voters. So each answered the other as one that doubts.

## The fix

By [one rule for pauses](../decisions/one-rule-for-pauses.md), the log says who is dark, and a pause ends alike at every stage. A restart then goes on with its usual count.

## What it cost

A record of 17 bytes whenever a peer becomes dark or ceases to be.

## Tests

In [`traps/silences.rs`](../../crates/sim/tests/traps/silences.rs): `two_that_restart_after_a_pause_beside_a_dark_one_resume` and `so_do_two_that_are_paused_as_they_wait_to_restart`. The planted bugs are `a-restart-forgets-the-dark` and `pruning-forgets-the-dark`. The finder's script now pays in both forms.
