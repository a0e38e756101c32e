# Z462: Five restores of an anchor look like a twin

> 2027-01-08, `30e74f8b`. **Open.**

## How it showed

In seed 4613390 of that commit, with rosters, anchors and takeovers. Rosters play no part. A restore displaced validator 1, which started again and watched the row.
Its anchor was mostly down or slow, and was restored five more times before the row had stood still for three looks. Five changes mean a live holder (`LIVE_LOOKS`), so it gave way for good, to nobody.

The simulator then panicked, because it judged a validator that was not running. It now reports that as a violation.

## Why it is open

It could ignore a row that goes back, but one backup may be newer than the last. It could watch on after giving way, but then a twin would take over whenever the first process restarts.
Giving way is safe and raises an alert, and a restart ends it.

## Tests

`a_row_that_is_restored_again_and_again…`, in `traps/anchors.rs`, is expected to fail. It first shows that a restart is enough.
