# Z4180: One damaged chunk switched off the check for a fork

> 2027-01-10, `b409cbd`. **Fixed.**

## How it showed

By reading. Before it installs a checkpoint, a validator checks that it holds its own ([Z2141](Z2141-after-an-accepted-loss-one-store-from-before.md)). Installing is also how a damaged checkpoint is replaced, so at the first chunk that could not be read the check was dropped.
A store of a history that was given up could then reverse payments there. It takes a fork, so an accepted loss or more than `f` liars, and a damaged disk.

## The fix

From the damage on, the log answers instead ([`reconcile.rs`](../../crates/validator-rules/src/jobs/reconcile.rs)). Wherever the ledger goes beyond the new checkpoint, the first slot beyond it must be certified in the log. If it is not, it came from our own checkpoint, and the new one is refused.
To pass over only the damaged chunk would not do: a network of under 32,768 accounts has only one.

If the record of such a slot is damaged too, a sound checkpoint is refused, and logged as a fork. A later one, which holds that slot, is taken.

## Tests

`a_damaged_chunk_does_not_let_in_a_checkpoint_that_reverses_a_payment` and `nor_does_it_keep_out_one_that_our_log_goes_beyond`, in `traps/outlasting.rs`. The planted bug `damage-ends-the-check-for-a-fork` is the old rule.
