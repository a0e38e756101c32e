# Z400: A restored row vouches for a store whose whole copy has voted

> 2027-01-08, `f2658f26`. **Fixed.** An exact clone is a stated limit.

## How it showed

In the model of [Z302](Z302-a-restored-row-and-a-displaced-process.md)'s fix. A copy of a whole store restarts with no recovery, so it leaves no fence with its peers.

## Why no design passes

Take validators A, B, C and a liar L. A's disk is D, and its row is R. A reboot beside one dark validator must pay.

1. A is switched off, and its machine is cloned, block for block. The clone boots while C is cut off. It cannot tell that from a reboot beside a dark C. So it must vote, and certifies T with B and L.
2. The clone dies, and the row is restored to R, as a failover to a replica that lags would do.
3. A boots while B is cut off. It sees D, R, a C that has heard nothing, and an L that says the same.

In another history, step 1 never happened, the failover lost nothing, L is honest, and B is dark. A sees the very same, and must vote, for a rival of T too. To have the clone tell its peers is no help: it reached only B and L.

The argument needs a reboot to pay beside `f` dark even if the database failed over meanwhile. A design that gave that up would still lose to a snapshot of the database's memory, which nothing shows.
It also needs an exact clone.

## The fix, for a copy of the files

The store's `home` file holds its own inode and time of birth. If they differ, the start claims the row in doubt, and so leaves a fence with its peers. The model has that as a claim.
The machine's id was not used: containers lack or change it, and a copy on the same machine does the same harm. The price is that a move beside `f` dark validators waits.

## What helps

A's roll call also shows it the positions that the copy signed. So a peer that followed the copy beyond the end of A's log, and is among those that answer first, stops it before it votes.

## Tests

`a_restored_row_does_not_vouch_for_a_store_whose_copied_files_have_voted` and a planted bug, and with real processes `a_row_that_is_restored_after_a_move_gives_no_second_receipt`.
For a clone, `a_restored_row_does_not_vouch_for_a_store_whose_copy_has_voted`, in `traps/takeovers.rs`, is expected to fail. `a_whole_copy_leaves_no_trace` has the model's counterexample.

## The verdict

A model that wrote none of the argument checked it, by reading. **It is proved for an exact clone,** given that a reboot must pay beside `f` dark validators. Each history has at most one faulty peer, and A sees the same in both. That is now a stated limit.
A copy of the files could be caught, and now is. Z401 and Z402 claim no proof.
