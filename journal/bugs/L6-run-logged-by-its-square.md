# L6: A run that is delivered one receipt at a time is logged by its square

> 2027-01-02, `848d9f4`. **Open.**

## How it showed

In the simulator, 98 KB of transfers left a log of 30 MB at the one validator that had not voted on them.

## The cause

Each receipt holds its run so far, is news, and is logged whole, so that peers can fetch it as an entry that proves itself.

## The fix

None. Since [V4](V4-lopsided-logs.md) a log that fills alone brings a checkpoint. But this is a cheap way to get the stock that [Z10](Z10-no-room-to-catch-up.md) needs.

**An attempt that failed.** We answered `Busy` to a receipt that repeats over 16 settled transfers, but for one a second from each sender. That gives peers time to bring the whole batch, or to finish the run.
It passed the test below, with logs of 164 KB at most. But a sender that delivered one receipt a second, and had locked a rival in every slot, left 31 MB at *every* honest validator. So did one whose victim was cut off, with 25 to 30 MB.
It would also have done nothing about a liar's own feed, so it was not kept.

The real fix is a record that extends an earlier receipt, which changes the store's format and what pruning must keep. We did not attempt that.

## What it cost

Nothing.

## Tests

`traps/trickle.rs` is expected to fail.
