# U49: after a split vote, the larger rival can stay held for good

> 2027-01-09, `619b9194`. Rank 2. **A limit.**

## How it showed

A model listed it, from the documents of `619b9194`. The brief says that a sender who signs twice never loses funds that were certified to it.

## The cause

Let the `2f + 1` honest validators be split `f + 1` to `f`, and the liars be silent. The liars may have secretly voted with the larger side, so its certificate may exist, and is final for ever. If that amount were freed and spent, the certificate would overdraw the account. Validators hear only a quorum, so they cannot be sure which side is the larger, and hold the greater amount.

## The fix

None is possible while a side may have a hidden certificate. The money stays in the owner's balance, and [the rest thaws](../../docs/design.md#thawing).

## What it cost

Nothing.

## Tests

`crates/sim/tests/traps/lanes` shows what a thaw holds and frees.

A model that [checked the proof](../runs/checking-the-proofs.md) found that no design can give the larger of two rivals back to its owner, which does not excuse an honest owner's hold.
