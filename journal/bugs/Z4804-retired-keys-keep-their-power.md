# Z4804: Retired keys can still move money, and a delivery does not show a forgery

> 2027-01-10, `de08809d`. Rank 2. **Open.**

**Found by** a model, [as a tester](../runs/attacking-new-keys.md).

## How it shows

The guides said that an old key "counts for nothing", and that a shop which delivers a forged receipt finds out. Neither is so.

- **A quorum of one committee's keys spends anyone's money, at any later time.** Among four, three keys are rotated, and a checkpoint is made. The old three then sign a receipt for a transfer that its sender never signed. Every validator settles it, and a quorum read shows the theft.
- **One retired key and `f` liars complete a receipt** for the loser of a slot, with `f` honest votes that the liars had put by. Validators answer its delivery with `Settled`, which says only that the slot has passed.

Such keys can also forge a checkpoint, which is [Z7670](Z7670-a-forged-checkpoint-makes-money.md). And by reading, with one honest voter that has missed the roster, they can admit a validator that has lost both its store and `rosters.json`. That one then votes in the new committee without its locks.

## The cause

A hidden receipt must settle however late it comes, and a validator cannot tell when a signature was made. So the limit of `f` faults holds for each committee for ever, and a key that leaks counts in every committee that it sat in.
Rotation is no worse than keeping the keys. But it protects nothing unless the old ones are destroyed.

## The options

| Option | What stands in the way |
|---|---|
| Take a closed committee's news only with a lock on it, or once `f + 1` keys in office have settled it | Reads and recoveries follow one peer's feed, and would wait for others. A model refuted it: one fooled laggard and `f` liars spread a theft |
| Take none once a later committee has made a checkpoint | A receipt that was withheld until then is never paid, against P7 |
| Keys that can be moved forward, and then sign nothing older | A backup undoes that, and every verifier changes |
| Answer `Settled` to an old committee's receipt only while that very transfer is remembered | That is minutes, and no restart. Every honest late delivery would then be "not known" |

We corrected the guides, and changed no rule.

## The attempt

[Two cures were then built](../decisions/sealing-retired-keys.md), in a model and against the real rules, and taken out again. The commit is "Try the seal and the sender's signature".

| Cure | What it did | How it failed |
|---|---|---|
| A *seal*: a roster lists all that closed committees may still settle | It refused the theft, and paid every true hidden receipt | An attacker froze one account beforehand, with two payments of 1. After the leak it split four honest ledgers two and two, and checkpoints stopped. With no leak, a listed slot can be barred with nobody to finish it |
| Demanding the sender's signature | It refused the theft | No receipt, entry or checkpoint has one. With no leak, it kept a newcomer from voting, and a true receipt can outlive every copy. A sender can still spend twice |

This is no proof that there is no cure. What is left to try is consensus on the slots that were contested at the seal.

## Tests

`a_quorum_of_retired_keys_moves_no_money` and the last one in [`traps/retired.rs`](../../crates/sim/tests/traps/retired.rs) are expected to fail.
