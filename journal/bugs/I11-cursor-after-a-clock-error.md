# I11: After a clock error and a restore, a cursor misses payments

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed

The clock was a day fast for one commit, and an earlier backup was restored. A follower then got empty pages, without `restarted`.

## The cause

Positions follow the clock, so after the restore new rows lay below the cursor.

## The fix

Each start of the writer is a run, with a random name and a first position, and a cursor names its run. It starts again, with `restarted`, unless the database remembers that run and no later one began below it.

## What it cost

Cursors are longer. One from a run that a restored backup never knew starts again, even if the clock was right.

## Tests

`a_cursor_misses_nothing_over_a_restore_even_if_the_clock_was_ahead`, with a right clock too. `upgrading.rs` uses an old cursor. With real processes and a clock that was a day fast, the follower now gets the new payment.

## The independent attack

The fix missed lists that go from the newest back, as the explorer's do. What a repair or a restore fetches again is stored as the newest, which such a reader has passed. With a repair between two pages, a reader got 8 transfers of 18,
and no page said `incomplete` or `restarted`, on both databases. Such a cursor is now good only in the run that gave it out, so it also starts again after a plain restart.
`a_reader_who_goes_from_the_newest_back_misses_nothing_that_is_mended_meanwhile` tests that.
