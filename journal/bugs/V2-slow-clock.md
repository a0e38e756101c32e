# V2: A recovery on a slow clock lets money be spent twice

> 2027-01-02, `c5ff2a6`. **Fixed.**

## How it showed

In outside testing, a wiped validator started 20 s slow, recovered at once without the last 18 s of locks, and voted against its own votes. It was also found as K2.

## The cause

The fence came from the validator's own clock, and nothing checked that.

## The fix

Validators [ask each other the time](../../crates/validator-rules/src/replica/clocks.rs). A fence counts only once `f + 1` peers show that its clock was not Δ slow, and is otherwise taken again. The process waits 3Δ before it takes one,
unless the witness shows that the clock has passed all that it read before. Without that exception, the recoveries in `every-fault.toml` came within three seconds of overlapping beyond `f`.
A doubting start does the same.

The first version took the fence from the time as peers limit it. Then `f` liars and one slow peer could have lowered the fence of a validator whose own clock was right. It now comes from the validator's own clock, so two honest clocks must be wrong.

## What it cost

After a reboot or a step of the clock, a recovery takes up to 3Δ longer, less the time to load. Each validator asks each peer for its status every 5 s, and `Status` may be relayed.

## Tests

`a_recovery_that_begins_on_a_slow_clock_gives_no_second_vote`, `a_reboot_on_a_slow_clock_gives_no_second_vote`, `a_recovery_fences_off_the_votes_of_a_clock_that_has_been_set_back` on real processes, the planted bug `slow-clock-is-believed`, and clock steps in the simulator's `--reboots`.
The outside check's `wipe-clock-behind`, on five seeds and debug builds, broke nothing but [J21](J21-split-vote-read.md) and [J22](J22-second-signature.md).

## The independent attack

By reading only. A recovery that skips the wait cannot lower its fence early: until 3Δ have passed, it fences again only if peers confirm the clock now and did not before, and then the clock has risen.
The witness knows only this machine's readings. So if the key was on another machine within the last 3Δ, that margin is lost, and only the peers' confirmation is left.
