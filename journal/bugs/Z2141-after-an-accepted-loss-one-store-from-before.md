# Z2141: After an accepted loss, one store from before it reverses later payments at every validator

> 2027-01-09, `aade21d3`. Rank 1. **Closed,** since [no loss is accepted now](../decisions/founding-again.md). What this page leaves open remains only where an earlier release accepted one.

**Can 0.4.0 refuse such a store? Only in one case.** A store whose *latest* state is an accepted loss now counts as lost, whatever its operator says: `a_store_whose_loss_was_accepted_is_lost_whatever_its_operator_says`, in `safety`.
The store that does the harm is from *before* the loss, so it holds no sign of it. Its peers logged one record each, which nobody signed, and which their next pruning dropped. To refuse *them* would refuse the sound history, and break the promise that stores open.
What stays is part 1 below, and that 0.2.0 let no real network fork. So the row stays in the changelog, as does [Z2142](Z2142-a-lost-payment-covers-a-new-one.md)'s.

A model found it, as a tester of real processes.

**How it showed.** Operators accept a loss, and new payments are confirmed. One then restores a backup from before the loss, or a validator that was given up boots again. The others install its checkpoint, and a slot gets a second receipt. Move every such store and backup out of use.

**The cause.** A checkpoint with more transfers is taken to contain ours, but an accepted loss forks the chain.

**The fix** has two parts.

1. A validator refuses a checkpoint in which any sender is behind its own checkpoint. That stops the tester's story, but is not enough. The old history may be ahead for every sender, the new one may have no checkpoint yet, and the old store still answers.
2. So a real network does not fork. `recover --accept-loss` refuses unless `n − q + 1` peers vote, where `q` is a quorum. Every checkpoint was signed by one of those, whose store is whole, and the doubt that follows takes on all that they hold. A liar among them can still hide one, as it can hide a payment: that is more than `f` faults.

**What is left.** The tester's script, last in `1ae1ef63`, still showed it on a test network. The other three keep the 600 payments, and the slot gets no second receipt. But the restored validator votes with the old ledger, and so counts among the `f`.

**What we rejected.** Refusing the command always would end a network of four for two damaged logs. Judging by a checkpoint's time fails once a fast clock has dated one.

**What it cost.** A real network that loses more than `2f` disks at once cannot go on, even from backups. No command founds a new one from a store.

**Tests.** `sim/tests/traps/forks.rs`, whose last test is expected to fail; `a_real_network_accepts_no_loss…` in `cli/tests/anchor/operating.rs`; a planted bug.
