# A8: With a clock 6 s fast, a validator votes until it is restarted beside a dark peer, and then never

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. One of four was down, and another had a clock 6 s fast. It voted until it was restarted, and then stayed `joining`.

## The cause

With only `2f` peers in reach, liars could make their time low. So it counted only if it was near the validator's own.

## The fix

It also counts if it is near the highest of those `2f` readings, which is no lower than an honest peer's. The rules' time is then held within Δ of that, as it was before the restart.

## What it cost

Nothing that a further answer would not cost: liars and one slow honest clock can hold the time back, as they can among `2f + 1`.

## Tests

`a_restart_on_a_fast_clock_beside_a_dark_validator_needs_nobody` in `traps/circles.rs`.
