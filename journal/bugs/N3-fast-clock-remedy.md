# N3: The runbook's remedy for a fast clock lets money be spent twice

> 2027-01-02, `c5ff2a6`. **Fixed.**

## How it showed

In outside testing, a validator that was 30 s fast voted on a batch of the future, and lost its disk. Its operator set the clock and deleted the store, as the runbook said. The new fence was below that batch, and two transfers of one slot were certified.

## The cause

A validator voted on whatever its own clock allowed, and no later fence could know how far that had been.

## The fix

The rules never see a time that is over Δ past what an honest peer has reached, so that vote is never cast. A peer's reading is forgotten once its clock is set back. Otherwise one clock that was once fast, with `f` liars, would have lifted the limit for good.
The remedy is gone from the runbook, since none is needed ([V6](V6-fast-clock.md)).

## What it cost

A validator does not join until enough peers have told it the time. With `f` dark, one that starts over 2Δ fast may wait until its clock is set.

## Tests

`a_fast_clock_gives_no_vote_on_a_batch_of_the_future` on real processes; `a_start_on_a_fast_clock_votes_on_no_batch_of_the_future`; `a_peers_clock_that_was_once_fast_does_not_excuse_ours`; the planted bug `fast-clock-is-believed`.

## The independent attack

With the limit on the rules' time taken out, the test on real processes gets its vote, and `a_peers_clock_that_was_once_fast_does_not_excuse_ours` fails too.
