# Z1056: After `--accept-loss`, a shop's books exceed the ledger, and `/health` says ok

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** The ledger had given up a payment of 500.00. The service held its receipt, delivered nothing, and called itself healthy.

**Cause.** Reconciling looked only for a shortfall in the books.

**Fix.** A read that has fewer credits than the books can explain, or fewer slots than they had decided, fails `/health`. The service delivers its receipts until a read agrees.

**Cost.** Two small queries for each read of the treasury. If a lost slot has been spent again, or its payment was dust, `/health` goes on failing, since the books do exceed the ledger.

**Test.** `it_delivers_what_the_ledger_has_lost_and_is_not_healthy_until_that_has_it`, in [`monitors.rs`](../../crates/merchant/tests/service/monitors.rs).
