# Z2142: After an accepted loss, a shop expired an invoice that was paid in time

> 2027-01-09, `aade21d3`. Rank 2. **Closed,** since [no loss is accepted now](../decisions/founding-again.md). What this page leaves open remains only where an earlier release accepted one.

**Found by** a model, as a tester of the operator's tools.

**How it showed.** The loss took a payment of 50.00 for good. Later the shop was stopped, and an invoice for 2.00 was paid in time. At its start the shop expired that, and then marked it `overlooked`.

**Cause.** The proof that nothing is missing compares sums, and took every recorded payment to be in the ledger. So the lost one covered the new.

**Fix.** The read that first shows the books to exceed the ledger decides nothing. The next asks validators about the latest 4,096 payments, and the books note those that no quorum has settled. Every later proof allows for those, until they settle.
If they do not explain the difference, every overdue invoice is held. To do that always was rejected: after a loss that cannot be mended, none would ever expire.

**Cost.** While the books exceed the ledger, each comparison asks about the lost payments.

**The second fix.** If the service made no read between the loss and new payments of exactly that sum, the sums agreed. But accepting a loss restarts more than `f` validators, and each restart changes the *numbering* that a validator signs.
So every round asks for those. Unless a quorum's are as they were when the ledger last had all of the books' payments, the latest 4,096 are asked about.
To ask about those in every round would cost four pages from each validator. To demand that every *witness* is unchanged would let one liar bring that about.

**Its cost.** An idle shop now asks one empty question in each round, as a busy one did. While no gateway passes that on, overdue invoices are held. Gateways before `619b9194` do not.

**What is left.** The same coincidence, if the payer has also spent the lost slot again, or if the lost payment is not among the latest 4,096. Validators place slots, and not transfers.

**Tests.** `a_payment_that_the_ledger_has_lost_covers_no_new_one` and `a_loss_that_no_read_has_shown_covers_no_new_payment`, in [`proofs.rs`](../../crates/merchant/tests/service/proofs.rs). The one whose name ends in `though_its_slot_is_spent_again` is expected to fail.
