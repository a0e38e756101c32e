# L2: Byzantine validators spoil every checkpoint, until disks fill and nobody votes

> 2027-01-02, `c8c5713`. **Partly fixed.**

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

News that few others hold is taken only *on credit* ([`credit.rs`](../../crates/core/src/validator/replica/credit.rs)), which bounds how far honest ledgers differ.
If checkpoints stay away until a disk is full, all *go quiet* round one validator ([`quiet.rs`](../../crates/core/src/validator/replica/quiet.rs)), which ends the difference.
That bounds each pause, and does not prevent them. [News on credit](../proposals/news-on-credit.md) has the rules, the runs, and what is still open.

## What it cost

What only a few validators hold spreads at about 1.5 MB a second from each. A stranger's deliveries can be refused as `Busy`. The wire has a new request, in version 4.

## Tests

[`stocks.rs`](../../crates/sim/tests/stocks.rs) plays the attacks. `nor_can_a_stranger_make_payments_pause` is expected to fail.
[`credit.rs`](../../crates/sim/tests/credit.rs) shows what does not get worse without attackers.
