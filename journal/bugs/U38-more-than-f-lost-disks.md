# U38: if more than `f` disks are lost at once, none recovers by itself

> 2027-01-09, `619b9194`. Rank 2. **Open.**

## How it showed

A model listed it, from the documents of `619b9194`. Operators must accept the loss, which may give up a payment.

## The cause

Among `3f + 1`, a quorum may be `f` liars and `f + 1` honest validators. If just those lose their disks, and the payee keeps the only receipt, every honest validator is as if nobody had paid. Any rule that lets them vote again certifies a rival.

## The fix

None is possible, with no copy of the votes elsewhere. [A backup](../../docs/operating.md#back-up-the-store) bounds what is given up.

## What it cost

Nothing.

## Tests

`more_than_f_lost_disks_wait_until_their_operators_accept_the_loss`, in `crates/sim/tests/traps/doubts.rs`.

A model that [checked the proof](../runs/checking-the-proofs.md) opened this again, since the proof holds only with no anchor, and an anchor could hold the locks.
