# W30b: A copy from before enrolment goes on voting

> 2027-01-09, `619b9194`. Rank 1. **Partly fixed.**

## How it showed

A model listed it, from what the documents of `619b9194` admitted. A copy from before enrolment went on voting beside the anchored process, even through a restart.

## The cause

Only a recovery or a doubt asked its peers for tenures.

## The fix

[The lookout](U2-a-twin-goes-unnoticed.md) shows it the enrolment. It then begins a recovery, and is barred. That goes for a snapshot of memory too.

## What it cost

Nothing more.

## What is left

What is left of U2: the copy votes until it hears from a peer that knows.

## Tests

`a_copy_that_votes_stops_once_its_key_is_enrolled` and `a_restart_asks_whether_its_key_has_run_elsewhere` in `traps/rivals.rs`. The expected failure is that of U2.
