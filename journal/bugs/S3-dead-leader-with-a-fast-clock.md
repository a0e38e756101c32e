# S3: A dead leader whose clock was ahead keeps the lead

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed
The other instance sent nothing until that time had come.

## The cause
One machine's heartbeat was compared with another's clock.

## The fix
An instance counts as alive if its heartbeat has changed in the last four seconds, by the observer's monotonic clock.

## What it cost
Nothing.

## Tests
In `crates/merchant/tests/service/clocks.rs`: `a_dead_leader_whose_clock_was_ahead_is_taken_over`.
