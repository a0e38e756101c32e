# Liars that put off checkpoints

> 2027-01-01, `6a5abb0`. **Holds.** A validator that is out of room [no longer exits at all](../decisions/spent-budget.md). The "understudy" is now a
> backup proposer, and the "floor" the undo horizon.

## The problem
At 150,000 transfers a second the log grows by 25 MB a second, and the default budget holds 260 seconds of it. That is six
chances to make a checkpoint. If all six failed, every validator stopped until its operator raised the budget.

We knew from reading the rules that liars could waste more turns than their own. So we wrote the liar, `spoils-checkpoints`, and
played 105 turns with two of seven lying (`crates/sim/tests/spoilers.rs`). A dot is a checkpoint, `L` a liar's turn that failed, and
`!` an honest one that failed. These are the first 63, where a state takes 24 s:

    before  .L.L...LL!.LL!..L!!!...LL!L.LL!!!........L!L...L!...L!...L!!.L!
    after   .L...LL..L.L.......L..L.L..L..L....L.L.....LL..L......L....L...

| Honest turns lost, of about 75 | Before | After |
|---|---|---|
| A state takes no time | 15 | 0 |
| A state takes 24 s | 26 | 0 |
| One clock is 1.5 s ahead | 6 | 0 |

There were five ways in, and we had known only of the first.

1. A proposer held off while its last state was still gathering signatures. Liars signed late.
2. A signer that was still computing, or had just finished, ignored a new cut. A liar's cut may come 8 s late, and take 3 s more to settle.
3. A signer took the first cut of a turn. A lying understudy could reach one signer before the honest proposer, and one is enough.
4. A proposer that more than `f` peers were ahead of stayed silent. That is the liars and one honest peer.
5. Liars could hand a withheld receipt to one signer, list it themselves, and stall the proposer's fetch for two seconds each. The
   signer had then held it too long to undo. This one could be tried in *every* turn. With the other four mended, it
   still took 11 honest turns of the 75.

## Options
- **Agree on the cut first, cheaply, and compute only then.** A wasted attempt would cost a second, and not a turn. But liars can
  agree and then not sign, so every honest signer must be *able* to compute whatever a quorum agreed to. That takes graded time
  windows, relayed cuts and locks between attempts. It is consensus, which this system exists to avoid.
- **Keep the proposer that last succeeded.** An honest one would stay for ever. But a liar can succeed for two thirds of the
  committee and leave out the rest, and validators need not agree on who last succeeded.
- **Strike off a proposer that failed.** Liars would behave until six of them came in a row.
- **One fixed order, drawn from the genesis.** The longest run of liars is then three to five, for ever. But whoever is last to
  publish a key can try keys until the order suits.
- **Hold off only once for each checkpoint.** A liar shows its cut to the next proposer alone, so it is always somebody's first time.
- **Prune below a state that only we signed.** No liar could fill a disk. But a third of the honest validators could then be unable to
  catch up without a checkpoint, which cannot be made without them.
- **Shorter turns when the disk is nearly spent.** Turns shorter than a build are what [stopped the network](full-scale.md) before.
- **The best cut wins, and a full disk pauses.** Chosen.

## What we built
A later turn's cut beats an earlier one's, and the proposer's beats an understudy's, whatever is under way. Nobody holds off. The
floor that keeps the chain now moves when a state is signed, and not when it is begun, so a build can be dropped. A signer begins at
most three builds in a turn. Just before its turn a proposer asks every peer for what is overdue, whoever else has been asked.

The hold-off was there for builds that take longer than a turn. Those were slow because they had a low priority: one took 55 s here
beside a compiler, and 8 to 13 s without. A build now yields only while it is on course to end in half a turn. One that has had
nearly a whole turn is not dropped, since no liar can cause that.

## A build that ends with its turn
Such a build lost its draft to the next cut, while the signatures were on their way. Our first fix passed over all cuts for 3 s after a
build of 27 s or more. [A reading](hostile-review.md#a-last-reading) found two faults in that, and each now has a test in `outage.rs` that failed.
A build from 2.5 s to 29.4 s was not covered. And a draft that could never succeed cost the next turn too.

So the next cut is now taken up, and *waits* for the signatures, for at most the 3 s that it may wait to be settled anyway.

- **Wait for any draft under 3 s old.** This is the simplest, and `spoilers.rs` refused it. A liar's late cut then takes 3 s from the
  next turn. With states of 24 s, two honest turns of about 75 were lost.
- **Wait only if the build began 27 s before the cut came.** Chosen. It is the test that already keeps a running build. A state that
  takes under 24 s never makes a cut wait, and one of 25 s does for a second at most.

Three things remain, by reading. A build that is still running when its turn ends passes over cuts until it is done. One that began
over 3 s into its turn gets no protection, since it may be for a liar's late cut. And signers that finished early do not wait for a slow one.

## What is left
A [later reading](hostile-review.md) found two more ways in. [Outlines](outlines.md) narrowed the second, but it can still spoil any turn.

We wanted liars to cost a turn or two whatever they do, and **did not get that**. They cost their own turns. Every validator has one
in a round, so `k` in a row have a chance of at most 0.33^k, and 66 is the most. Six is under one checkpoint in 770, or about once a
day at the full rate. So running out of disk had to stop being fatal. At 15/16 of its budget a validator now refuses to vote, which
stops the log, and it goes on after the next checkpoint. That is a pause of some 20 s, and 30 more for each further liar. With
16 GiB it takes fourteen in a row, or one checkpoint in five million.

If the slowest signer of a quorum needs more than a turn even at full priority, no checkpoint is made until that pause frees its
processor. Before, it had a turn and a half.
