# H3: After a restore, an underpaid invoice's events say that nothing came

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** After a restore, an underpaid invoice raised `invoice.expired` with nothing received, and then `invoice.partial`.

**Cause.** A log expired its invoices before it brought their payments back.

**Fix.** An invoice expires once it has what it had received then, or before any payment that would complete it. The event carries the logged invoice, so it is right even if the payments are in another log.

**Cost.** None.

**Test.** `a_restore_gives_an_underpaid_invoice_the_same_events`, in [`periods.rs`](../../crates/merchant/tests/service/periods.rs).
