# Z2142: After an accepted loss, a shop expired an invoice that was paid in time

> 2027-01-09, `aade21d3`. Rank 2. **Partly fixed.**

**Found by** a model, as a tester of the operator's tools.

**How it showed.** The loss took a payment of 50.00 for good. Later the shop was stopped, and an invoice for 2.00 was paid in time. At its start the shop expired that, and then marked it `overlooked`.

**Cause.** The proof that nothing is missing compares sums, and took every recorded payment to be in the ledger. So the lost one covered the new.

**Fix.** The read that first shows the books to exceed the ledger decides nothing. The next asks validators about the latest 4,096 payments, and the books note those that no quorum has settled. Every later proof allows for those, until they settle.
If they do not explain the difference, every overdue invoice is held. To do that always was rejected: after a loss that cannot be mended, none would ever expire.

**Cost.** While the books exceed the ledger, each comparison asks about the lost payments.

**What is left.** If the service makes no read between the loss and new payments of exactly the lost sum, and its next comes before any feed shows those, the sums agree. To see that, every read would have to ask about all recent payments.

**Tests.** `a_payment_that_the_ledger_has_lost_covers_no_new_one`, in [`proofs.rs`](../../crates/merchant/tests/service/proofs.rs). Beside it, `a_loss_that_no_read_has_shown_covers_no_new_payment` is expected to fail.
