# A7: `/ready` says `voting` while a slow clock makes the validator refuse every batch

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. A clock was set 30 s back. Every batch got `Early`, while `/ready` and the gauge said that the validator voted.

## The cause

Each monitor decided for itself whether the validator votes, and none looked at its peers' clocks.

## The fix

The rules now have one [standing](../../crates/validator-rules/src/standing.rs), to which the process [adds](../../crates/node/src/condition.rs) its anchor and its disk. `/ready`, `/status` and the metrics say what that does. It is `slow` if `f + 1` peers are more than Δ ahead, and no `f + 1` are near, so liars alone cannot cause it.

## What it cost

Nothing.

## Tests

`a_validator_on_a_slow_clock_is_not_ready_until_that_is_set`.
