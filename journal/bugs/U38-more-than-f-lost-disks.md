# U38: if more than `f` disks are lost at once, none recovers by itself

> 2027-01-09, `619b9194`. Rank 2. **A limit, by the two proofs below. The second awaits a second reader.**

**[A second reader](../runs/reading-the-changes-to-rosters-and-lives.md#four-arguments),** which is a model, accepted the first proof. The second is sound with no anchors, but is a price of D142, and no limit of the brief.

## The proof, for a second reader

**The claim.** Among `3f + 1`, no safe design lets the network go on by itself once `f + 1` validators have lost their stores.

1. Those `f + 1` and `f` liars certify T. The payee keeps the receipt, and no message about it reaches another validator. All `f + 1` lose their stores, and the liars act as if they had seen nothing.
2. They lose their stores, nobody lies, and nobody has seen T.

Every honest validator sees the same in both. If a payment in T's slot is certified in 2, it is in 1. [Founding again](../../docs/founding-again.md) is the operators' word that such a receipt is given up.

*Its store* here is every place to which a validator writes a vote before that leaves. An earlier reader objected that an anchor could hold the locks. That would make the anchor a second half of the store, and the proof then holds for the loss of both.
So a design can make this fault rarer, but cannot survive it. Ours leaves the number of copies to the operator, who can mirror the volume. Its anchor holds one hash, and not 150,000 locks a second.

A second reader, which is a model, [accepted this proof for a part](../runs/checking-the-proofs-again.md#accepted-for-a-part). It is open for exactly `f + 1` lost stores among `3f + 2`.

## Exactly `f + 1` among `3f + 2`

That reader's cure was built: take both rounds of a doubt, and count `2f + 1` voters once every seat has answered. It passed the model with three new lives, and a trap. **It spends twice with four,** and was taken out again.

**The claim.** If a key may run twice, which is [K10](K10-lost-disk-beside-f-silent.md)'s premise, no safe design goes on by itself. Split the `2f + 2` honest seats into halves P and Q. L are the `f` others.

1. P lose their stores, and start again as P′. Nobody lies, and all answer.
2. The same, with Q in place of P.
3. Standbys P′ and Q′ start on empty stores beside P and Q. P′ and Q hear only each other and L, and so do Q′ and P. L acts to the first side as in 1, and to the second as in 2.

The first side cannot tell 3 from 1, nor the second from 2. So if payments resume in 1 and 2, each side of 3 certifies its own payment in one slot.

The model finds that, as `three_voters_of_5_beside_everyone`. `waits::among_five_two_lost_stores_wait_though_every_seat_answers` plays history 3. `/ready` names the way out, which is to found the network again.

## Before that

The rest of this page is from before lineups.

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
