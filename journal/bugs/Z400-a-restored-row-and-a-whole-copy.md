# Z400: A restored row vouches for a store whose whole copy has voted

> 2027-01-09, `619b9194`. Rank 1. **A limit in part, by the proof below. The rest is fixed.**

## The proof, for a second reader

**The claim.** No design that keeps P5 through a reboot and a restart of the database is safe beside `f` liars, if an exact clone votes and the anchor's files then go back. A, B and C are honest, and L may lie. At other sizes B, C and L are `f` validators each.

1. A is off. Images of its disk and of its anchor's server are taken. A clone boots on the first, while C's messages are slow. It certifies T with B and L, and is ended. The server's image is put back. A boots, while B's messages are slow.
2. There is no clone and no image. A reboots beside a dark C, and is asked for T.
3. There is no clone and no image. A and its database lose power, and boot beside a dark B. A is asked for U, in the same slot.

P5 has A vote in 2 and in 3, each within some time. In 1, the clone and B see just what A and B see in 2. And A and C see just what they see in 3, since C has heard nothing of the clone. So both are certified.

To have every start take a new life is no help: the clone could tell only B and L. [U3](U3-anchor-and-disk-go-back-together.md) lists the copies that are not images, and which of those are caught. A copy of the store's *files* is caught by `home`, and takes a new life.

`a_restored_row_does_not_vouch_for_a_store_whose_copy_has_voted`, in `traps/takeovers.rs`, shows the limit.

A second reader, which is a model, [accepted this proof for a part](../runs/checking-the-proofs-again.md#accepted-for-a-part). A base backup, or a copy of the server's files, is [now caught by the stamp](../decisions/images.md#the-stamp-holds-the-files-identity). `cli/tests/anchor/words.rs` has the tests.

## Before that

The rest of this page is from before lineups.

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

## The fix, for a failover or a dump

That premise is now given up. Each write stamps the row with a hash of its transaction, the server's timeline and the cluster. After a promotion, a recovery to a point in time or a restored dump, the stamp no longer fits, and the row vouches for nothing. It can still show a disk to be old.
That also covers a database that goes back together with the disk in those ways (U3). And such restores no longer look like a twin ([Z462](Z462-restores-look-like-a-twin.md)).

**The cost:** every failover, even one that lost nothing, is a doubt. The validator gives no vote for 13 s or more, and beside `f` dark validators it waits for one of them, or for `lantern trust`. The two histories above show that this wait is needed.

**What is left:** the database's own files or memory go back, with no promotion. The server is then bit for bit one that crashed or paused at that moment. So the argument above holds with "restarted" for "failed over", and rests only on the promise that a restart of the database beside `f` dark validators stops no payment.
A row that `619b9194` wrote last has no stamp, and is believed as before.

**A model that did not write that remainder checked it, by reading. It holds for an exact image of the server, and an exact clone.** It also needs the promise about a reboot, for step 1. In step 3, A need only have been paused.
It does not cover a copy of the server's files that starts with no promotion, a row with no stamp, or the one restore in a million whose hash fits.
And the wait is proved only for a failover that may have lost a write. For one that is known to have lost none, it is [a bug](Z1674-a-switchover-stops-payments.md).

## What helps

A's roll call also shows it the positions that the copy signed. So a peer that followed the copy beyond the end of A's log, and is among those that answer first, stops it before it votes.

## Tests

`a_restored_row_does_not_vouch_for_a_store_whose_copied_files_have_voted` and a planted bug, and with real processes `a_row_that_is_restored_after_a_move_gives_no_second_receipt`.
For a clone and a failover, `a_row_that_has_failed_over_does_not_vouch…` with a planted bug, `nor_need_it_if_restores_give_themselves_away` in the model, and `a_rewritten_row_vouches_for_nothing` with real processes.
For a clone and the database's files, `a_restored_row_does_not_vouch_for_a_store_whose_copy_has_voted`, in `traps/takeovers.rs`, is expected to fail. `a_whole_copy_leaves_no_trace` has the model's counterexample.

## The verdict

A model that wrote none of the argument checked it, by reading. **It is proved for an exact clone,** given that a reboot must pay beside `f` dark validators. Each history has at most one faulty peer, and A sees the same in both. That is now a stated limit.
A copy of the files could be caught, and now is. Z401 and Z402 claim no proof.

A model that [checked the proof](../runs/checking-the-proofs.md) left this open, since the proof covers only an exact image of the server, and not a copy of its files or a row with no stamp.
