# Z462: Five restores of an anchor look like a twin

> 2027-01-08, `30e74f8b`. **Partly fixed.**

## How it showed

In seed 4613390 of that commit, with rosters, anchors and takeovers. Rosters play no part. A restore displaced validator 1, which started again and watched the row.
Its anchor was mostly down or slow, and was restored five more times before the row had stood still for three looks. Five changes mean a live holder (`LIVE_LOOKS`), so it gave way for good, to nobody.

The simulator then panicked, because it judged a validator that was not running. It now reports that as a violation.

## The fix

A live holder either touches the head that the row has, or moves it to one that the watcher's log lacks. So a change to another head of the watcher's own past no longer counts as life. It still delays the claim.

## What is left

A dump or a failover now [gives itself away](Z400-a-restored-row-and-a-whole-copy.md), and is claimed at once. Five restores of the server's own files to heads that the watcher's log cannot place, each within 3 s of the last as it sees them, still make it give way. Those are heads of another process, or of a claim that it has pruned.
To a watcher on an empty disk, they look like a live twin whose database keeps failing over. Giving way is safe and raises an alert, and a restart ends it.

## Tests

`a_row_that_is_restored_again_and_again…`, in `traps/anchors.rs`, and a planted bug. Its first form had come to pass by chance once tenures were logged, so it is now also played after pruning.
`restores_in_quick_succession_do_not_look_like_a_twin_to_an_empty_store`, in `traps/rivals.rs`, is expected to fail.
