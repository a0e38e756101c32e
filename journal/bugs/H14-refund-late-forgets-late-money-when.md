# H14: `refund_late` forgets late money when the database is lost

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

Late money comes. The service is killed before it has refunded that, and starts again on an empty database. The send log brings everything back, but the money is never refunded.
By reading, a backup from before the setting does the same. This is minor: the window is about a second, or longer while the invoice is open or held.

- **Promise:** N97, D96.
- **Cause:** the time since when it was set is only in the books. `crates/merchant/src/books/late_refunds.rs:17` begins again from now.
- **Script:** `h14_refund_late_forgotten.py`. Two runs of two.
- **Control:** `CONTROL=1` only restarts the service.
- **Fix:** put that time in the send log, and follow the restored events from their start.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/services/h14_refund_late_forgotten.py) shows it.
