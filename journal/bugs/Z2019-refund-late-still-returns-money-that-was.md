# Z2019: `refund_late` still returns money that was paid in time, if the shop cancels the overdue invoice

> 2027-01-09, `8c27150a`. Rank 3. **Open.**

A model found it, while testing the fixes that followed `8c27150a`. This is its report, with that code's line numbers.

Two validators pause across the deadlines, and the shop cancels its open invoices meanwhile. Payers whose receipts are in time are refunded, and the invoices stay `late` once those are posted.

- **Promise:** N97.
- **Cause:** only `close` calls `note_unproved_lateness`. A cancellation sets no mark.
- **Before:** it has all of Z1832. **Control:** `CONTROL=1` lets them expire. It depends on timing.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/services/z2019_cancelled_in_time_is_refunded.py) shows it. CI does not play that.
