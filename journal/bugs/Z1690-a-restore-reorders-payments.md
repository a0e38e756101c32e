# Z1690: With two logs in files, a restore announces paid invoices as partial

> 2027-01-09, `d4ce3c25`. Rank 3. **Fixed.**

**Found by** a model, as a tester of the merchant fixes that followed `d4ce3c25`.

**How it showed.** Two instances on PostgreSQL had both logs whole. Of 40 invoices that were paid in full and then got more, about 3 raised `invoice.partial` after a restore. They ended `paid`, with a later `paid_at`.

**Cause.** Each log is copied back alone, so an invoice's later payment can be counted before its first.

**Fix.** The log marks each payment that followed another and left its invoice paid. Before such a one is copied back, the invoice becomes paid as the log has it, with that `paid_at`.
Putting payments aside until their predecessors came was rejected, since a retired instance's never do.

**Cost.** An id in the log for each such payment. Older entries lack it. With two logs, the repeated `invoice.paid` may show a later `received`.

**Test.** `an_invoice_is_paid_as_it_was_whichever_log_is_copied_first`, in [`replays.rs`](../../crates/merchant/tests/service/replays.rs).
