# Z2141: After an accepted loss, one store from before it reverses later payments at every validator

> 2027-01-09, `aade21d3`. Rank 1. **Open.**

A model found it, as a tester of real processes.

**How it showed.** Operators accept a loss, and new payments are confirmed. One then restores a backup from before the loss, or a validator that was given up boots again. The others install its checkpoint, and a slot gets a second receipt. Move every such store and backup out of use.

**The cause.** A checkpoint with more transfers is taken to contain ours, but an accepted loss forks the chain.

[A partial fix](Z2141-partial-fix.patch) refuses a checkpoint in which any sender is behind. It has had neither CI nor a tester, and is not applied. [Its script](../../check/open-bugs/validators/z2141_an_old_store_reverses_new_payments.py) is run by hand. CI has no test of it.
