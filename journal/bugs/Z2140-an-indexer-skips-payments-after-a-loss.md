# Z2140: After an accepted loss, a restarted indexer skipped new payments and called itself complete

> 2027-01-09, `aade21d3`. Rank 2. **Fixed.**

**Found by** a model, as a tester of the operator's tools.

**How it showed.** Validators accepted a loss from an older backup. The indexer was then stopped for a few checkpoints. Afterwards it gave a statement with 221 of 1,000 lines, and status 200.

**Cause.** Checkpoints were ordered by size alone. The indexer claimed the lost one's, so feeds left out all that the new, smaller ones held, and it audited none of those.

**Fix.** It fetches a validator's checkpoint whenever its size changes. One that is later than a known one, and no larger, shows that this validator's ledger has gone back. Its feed then no longer counts towards being current.
If a quorum shows that, the indexer repairs itself as for damage: it forgets its checkpoints and cursors, and audits anew. So `f` liars can neither start a repair nor hide the loss.

**Cost.** One more request for each connection. After such a loss it reads its whole history once, and gives no statements meanwhile.

**Test.** `what_is_paid_after_an_accepted_loss_is_not_skipped`, in [`losses.rs`](../../crates/indexer/tests/indexer/losses.rs).
