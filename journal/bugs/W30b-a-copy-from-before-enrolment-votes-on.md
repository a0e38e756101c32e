# W30b: A copy from before enrolment goes on voting

> 2027-01-09, `619b9194`. Rank 1. **Fixed in version 2.**

**Since [lineups](../decisions/lineups.md), on 2027-01-10.** Adding an anchor takes a new life, which voids every process from before. `a_process_from_before_the_anchor_gives_only_void_votes` is in `traps/keepers.rs`. A network has this bug until it opens version 2.

The rest of this page is from before lineups.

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
