# Z1803: A restarted gateway says that no roster is open

> 2027-01-09, `8c27150a`. Rank 3. **Fixed.**

## How it showed

A model found it, as a tester. For half a second after each restart, a ready gateway listed no rosters, though it had listed one before.

## The cause

It served its chain before any validator had answered.

## The fix

At a start it asks them all, and the list gets 503 until a quorum has had nothing to add.

## What it cost

The list is unavailable for a moment after a start, or for as long as there has been no quorum since.

## Tests

`rosters_are_listed_only_once_a_quorum_has_had_none_to_add` in `cli/tests/gateway/starting.rs`.
