# Z2022: A returned withdrawal that was refunded is credited to its customer too

> 2027-01-09, `8c27150a`. Rank 2. **Fixed.**

A model found it, while testing the fixes that followed `8c27150a`. This is its report, with that code's line numbers.

After a lost machine a withdrawal comes back unmatched, and is refunded. After a second loss the request is repeated, and `deposit.received` credits alice with 30.00, though the books list the refund as `discovered`.

- **Promise:** R1; Z1926's page, "unless that has been refunded".
- **Cause:** `claim_returns` asks `payment.refundable()`, which leaves out `forgotten_refunds`.
- **Before:** does not show it. **Control:** `CONTROL=1` has no second loss. It was not run.

**Fix.** A return is not credited if a `discovered` payout refunds any of it. That is asked after the write's own payouts are stored, since one of those may be the refund.

It had a twin: if the request was repeated before the feed brought the return, `returns_among` credited it. That now asks the same, but only about withdrawals that were once `discovered`. Any other's return was credited before it could be refunded, and a restore gives that event again.

**Cost.** One more query, only for returns of such withdrawals. What is left of one that was refunded in part stays unmatched, for a person.

**Test.** `a_withdrawal_that_came_back_and_was_refunded_is_not_credited_too`, in [`loose_ends.rs`](../../crates/merchant/tests/service/loose_ends.rs), in both orders.
