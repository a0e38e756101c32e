# Z16: A batch that was certified in parts is replayed by its square

> 2027-01-02, `8379158`. **Fixed.**

## How it showed

This is the twin of [Z11](Z11-replay-by-the-square.md), for batches. In the simulator, a liar varied its vote on a run of 4,096, and one validator took 2,000 of those certificates.
Its log was 2.2 MB, and a restart took 2.9 s of a core in a debug build. With one certificate, it was 0.4 MB and 4 ms. By arithmetic, a log of the default size could take over half an hour.

## The cause

A further certificate is logged without its batch, and counted only those few bytes towards a checkpoint. But a replay goes over every transfer that it certifies. So does the reading of the log before the checkpoint.

## The fix

Such a certificate counts 16 bytes more towards the next checkpoint for each transfer that it certifies and does not settle, when it is logged and when it is replayed. It takes no more of the disk budget.
Before the checkpoint, a start goes over about eight certificates for each batch that it reads.

## What it cost

In a backlog a batch may have several certificates, and each further one now brings the next checkpoint nearer by a tenth of that batch.
After a restart, a validator may answer `NotKept` for a receipt from before its checkpoint, if liars had made many certificates then.

## Tests

`a_checkpoint_falls_due_by_what_a_replay_of_the_parts…` and `a_start_goes_over_only_so_many_old_parts`, in `traps/parts.rs`. Each fails without its half.

## The independent attack

An independent model read it for sums that could overflow, and found none. No new attack was run.
