# Z1671: A stale key file that an older build enrolled was not barred

> 2027-01-09, `1471fa41`. Rank 1. **Fixed.**

## How it showed

A model found it, as a tester of `1471fa41`. A key that `619b9194` had enrolled left its anchor, and voted with none. The old database was restored, and a standby started with the earlier key file. That stopped the validator, or signed rivals beside it.

## The cause

Such a file has no time of enrolment, so only a farewell barred it. The recovery after leaving takes the farewell's place at the peers.

## The fix

A file with no time is dated by its log's own tenure, if that log has joined with this enrolment and is not recovering. Otherwise any sign that the key once left an anchor bars it.
To date it by the row was weighed. But `619b9194` wrote no time there, and the standby's own claim writes a new one.

## What it cost

A key that left an anchor, ran with none, and was enrolled again by an older build is barred at its next recovery, until it leaves and enrols once more. The changelog has that step.

## Tests

`so_is_one_with_no_date_once_the_key_has_run_with_no_anchor` in `traps/rivals.rs`, with a planted bug.
