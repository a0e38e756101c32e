# Z462: Five restores of an anchor look like a twin

> 2027-01-08, `30e74f8b`. **Fixed.**

## How it showed

In seed 4613390 of that commit, with rosters, anchors and takeovers. A restore displaced validator 1, which started again and watched the row. That was restored five more times before it had stood still for three looks. So the validator gave way for good, to nobody.

## The cause

Five changes of the row were taken for a live holder.

## The fix

A first fix passed over changes to heads of the watcher's own past. That did not help an old or empty store, and is deleted.

A server's files can be put back only while it is stopped, and each answer says when it started. So only a change within one run of the server counts, and only to a row that a dump has not brought.

## What it cost

Five snapshots of the server's *memory*, resumed within 3 s of each other, look like a live holder, even if the watcher could place their heads. Giving way is safe, and a restart ends it.

## Tests

`a_row_that_is_restored_again_and_again…` in `traps/anchors.rs`, with a planted bug, and `restores_in_quick_succession…` in `traps/rivals.rs`, which had been expected to fail.
