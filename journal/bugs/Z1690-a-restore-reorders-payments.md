# Z1690: With two logs in files, a restore announces paid invoices as partial

> 2027-01-09, `d4ce3c25`. Rank 3. **Open.**

**Found by** a model, as a tester of the merchant fixes that followed `d4ce3c25`.

**How it showed.** Two instances on PostgreSQL had both logs whole. Of 40 invoices that were paid in full and then got more, about 3 raised `invoice.partial` after a restore. They ended `paid`, with a later `paid_at`.

**Cause.** Each log is copied back alone, so an invoice's later payment can be counted before its first.

**Fix.** None has been tried. Each logged payment could say whether its invoice was paid, and when. A log in a table has one order.

**Test.** [`z1690_restore_reorders_payments.py`](../../check/open-bugs/services/z1690_restore_reorders_payments.py) shows it.
