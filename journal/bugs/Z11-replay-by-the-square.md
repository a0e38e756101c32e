# Z11: A short log could take a restart hundreds of times as long to replay

> 2027-01-02, `e40f9f6`. **Fixed.**

## How it showed

An independent model found it by reading [L6's fix](L6-run-logged-by-its-square.md), and then in the simulator: a validator took a run of 400, one receipt at a time, and no checkpoint fell due, though the receipts were several times `checkpoint_bytes`.

## The cause

A checkpoint falls due by the weight of the log, and that is all that bounds a replay. L6's fix logs a long receipt in a few hundred bytes, and counted only those. But a restart makes each receipt whole, hashes it and applies it, and a peer that lags fetches it whole.
By arithmetic, runs of 4,096 made that about a thousand times the work for each byte of log.

## The fix

Such a receipt counts whole towards the next checkpoint, when it is logged and when it is replayed. It still takes only its own bytes of the disk budget.
The twin was the old log that a start reads so as to serve recent receipts. It now makes at most 256 MiB of them whole.

## What it cost

Such a sender brings checkpoints as soon as it did before L6's fix. After a restart, a validator may answer `NotKept` for a long run's receipt from before its checkpoint.

## Tests

`a_checkpoint_falls_due_by_what_a_replay_would_take…` in `traps/extending.rs` failed without the fix. So does `a_start_makes_only_so_many_old_receipts_whole` without the limit on the old log.

## The independent attack

Playing the same trick with a batch's certificates found a twin, [Z16](Z16-replaying-a-batch-in-parts.md). The limit on the old log held when a longest receipt was recalled 800 times. By reading, it leaves out only where receipts are, and a lookup then gets `NotKept`, never `Unsettled`. The ledger and the feed do not rest on it.
The log is read oldest first, so it is the newest long receipts before the checkpoint that are left out.
