# Z4801: One liar stops every roster, and with a retired key every checkpoint

> 2027-01-10, `de08809d`. Rank 2. **Fixed.**

**Found by** a model, [as a tester](../runs/attacking-new-keys.md).

## How it showed

- **Ballots.** A liar asks honest validators for their ballots under a lineup of its own, which they must give. It repeats those to everyone, every 10 ms. Each takes the place of the one that a tally needs. Among four, in four regions, the roster that would have replaced that liar did not open in ten turns.
- **Checkpoints.** A liar passes on a retired key's signatures on states. One for a turn to come pushes out its successor's, and one for the first moment of this turn keeps that out. The liar signs nothing itself, so no quorum forms. There were not two checkpoints in a hundred payments, though one was due after about ten. Disks would fill.

## The cause

A validator keeps one ballot and one such signature for each seat, and took them from any peer. That was harmless while a seat had one key, and signed one ballot in a turn.

## The fix

Each counts only from the key that now holds its signer's seat, on its own link or through a relay. No honest validator passes on another's, in 0.2.0 either. It costs one comparison.

## Tests

The first two in [`traps/retired.rs`](../../crates/sim/tests/traps/retired.rs) failed before that. The planted bug is `anyone-may-repeat-a-ballot`.

**Our wrong guesses.** A liar that repeats all three ballots makes a bond under its own lineup, and so helps. And one that counts signatures itself makes the checkpoint, and shows it.
