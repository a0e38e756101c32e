# Z1932: A restore took second receipts last, and told of other events

> 2027-01-09, `8c27150a`. Rank 3. **Fixed.**

**Found by** the seeded test below, as a model wrote it.

**How it showed.** A payment was recorded as late, and then shown to be in time. After a restore, its invoice's events came in another order, and a later payment could be announced as `invoice.late` where it had been `invoice.excess`. The sums were right.

**Cause.** A stretch of the log counted all its payments before any of its second receipts.

**Fix.** The log marks a receipt that changed a date, and a restore takes that in before it goes on.

**Cost.** A few more statements in a restore, for each such receipt.

**Test.** `one_instance_keeps_true_books`, in [`audits.rs`](../../crates/merchant/tests/service/audits.rs).
