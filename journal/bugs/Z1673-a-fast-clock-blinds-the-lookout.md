# Z1673: After a recovery that began on a fast clock, the lookout ignored a twin

> 2027-01-09, `1471fa41`. Rank 1. **Fixed.**

## How it showed

A model found it, as a tester of `1471fa41`. A validator with no anchor began a recovery on a clock that was an hour fast, and was then set. A later twin signed rivals beside it, though both reached every peer.

## The cause

A rival had to be later than the log's incarnation, which stays in the future when the fence falls.

## The fix

It must be later than the log's own tenure. The incarnation counts only for a log that has none, and then no further than the fence. The lookout also dates its own beginning by the clock with which the process joins, so that it gives way, and does not take the key back.

## What it cost

Nothing.

## Tests

`a_recovery_that_began_on_a_fast_clock_hides_no_twin` in `traps/rivals.rs`, with a planted bug.
