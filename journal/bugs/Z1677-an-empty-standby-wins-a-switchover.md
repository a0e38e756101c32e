# Z1677: After a switchover, a standby with no store took the key from a whole log

> 2027-01-09, `1471fa41`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `1471fa41`. The standby reached the new primary 2 s before the validator did. The validator gave way for good.

## The cause

A restored row was claimed at once, even by a log that it showed to be old.

## The fix

Such a log waits until the row has stood still, as for any other row.

## What it cost

An old or empty store starts 3 s later after a failover.

## Tests

`after_a_switchover_a_whole_log_wins_against_an_empty_one_that_came_first` in `traps/rivals.rs`, with a planted bug.
