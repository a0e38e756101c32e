# L2: Byzantine validators spoil every checkpoint, until disks fill and nobody votes

> 2027-01-02, `c8c5713`. **Open.**

## How it showed

`f` validators sign nothing useful, so a checkpoint needs every honest one. Shortly before each cut, one signer is shown more certified news than the proposer can fetch in time.
It has then held that news for too long to undo it, and signs a different state. No checkpoint is made, the budgets fill, and all stop voting.
That does not end the attack, since certificates that were put by need no new vote. Outside testing saw no payment for four minutes among four real validators, until the attack stopped.

In the simulator, each of these lost all of the six turns that were played:

- one padded batch's certificate, delivered in 256 parts;
- forty padded batches from a stranger;
- a liar's feed of padded batches, which only one validator is shown;
- a listed gateway that shows fresh parts to one voter, and needs no stock.

No money is lost, and no answer is wrong. It breaks P5 and P9.

## The cause

A validator takes in any certified entry from anyone, at once and without limit. A checkpoint needs a quorum to hold the same transfers, but for their last 3 s.
So attackers can keep honest ledgers apart for as long as their stock lasts. A rate limit does not help, since an honest peer that passes news on looks just like a liar that brings it.

## The fix

None has landed. The design is to take news that few others hold only *on credit*, and for all to *go quiet* round one validator when checkpoints stay away. It bounds each pause, and does not prevent them.
It limits how honest validators catch up, so it may land only once it is shown to make nothing worse without attackers.
[The attempt](../proposals/news-on-credit.md) is built, and kept in the history. Its page says which conditions it has met, and how to go on.

## What it cost

Nothing so far.

## Tests

[`stocks.rs`](../../crates/sim/tests/stocks.rs) plays the four attacks. Each is expected to fail.

## With real processes

The lab's attacker had begun to fail now and then, with "the runs did not get their votes". [The limit on a stranger's open locks](L3-attackers-take-the-processor.md) refuses it, but only if it takes over 700 ms beside a backlog.
It got its whole stock in two runs that took 0.6 s. In two where we paused it for a second, it was told `Busy`. So that limit is no fix, and the attacker now asks over a dark validator's links, which the limit does not bind.

`spoiled-turns` then ran once on `fd7c3d1`, in a release build on four shared cores. The attacker had its twelve batches after 9 s, and spoiled all ten turns that it played.
The disks filled, and **no payment was confirmed from 122 s until 343 s**, the first turn after the attack. P5 was broken, with 1.6 million payments late. The checker found no other promise broken.

`spoiled-turns-far` ran once on the same build, beside other tests. All eight turns that were played were spoiled. No payment was confirmed from 155 s to the end of the run, so 146,000 of 300,000 broke P5. Its 1,500 reads kept P8.
