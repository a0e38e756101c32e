# Z2022: A returned withdrawal that was refunded is credited to its customer too

> 2027-01-09, `8c27150a`. Rank 2. **Open.**

A model found it, while testing the fixes that followed `8c27150a`. This is its report, with that code's line numbers.

After a lost machine a withdrawal comes back unmatched, and is refunded. After a second loss the request is repeated, and `deposit.received` credits alice with 30.00, though the books list the refund as `discovered`.

- **Promise:** R1; Z1926's page, "unless that has been refunded".
- **Cause:** `claim_returns` asks `payment.refundable()`, which leaves out `forgotten_refunds`.
- **Before:** does not show it. **Control:** `CONTROL=1` has no second loss. It was not run.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/services/z2022_a_refunded_return_is_credited.py) shows it. CI does not play that.
