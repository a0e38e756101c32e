# U50: an abandoned transfer is never finished if all its holders lose their disks

> 2027-01-09, `619b9194`. Rank 3. **A limit.**

## How it showed

A model listed it, from the documents of `619b9194`. Validators promise to finish what a sender abandons.

## The cause

The sender has gone, and no validator or gateway has the signed transfer. Nobody else can sign it again. It had no receipt, so nothing that was confirmed is lost.

## The fix

None is possible. Anyone who has a copy can send it again.

## What it cost

Nothing.

## Tests

[Z861's](Z861-lost-with-its-only-holder.md) test, on real processes.

A model that [checked the proof](../runs/checking-the-proofs.md) found that it holds.
