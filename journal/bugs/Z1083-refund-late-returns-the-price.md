# Z1083: `refund_late` gives away the price of a paid invoice

> 2027-01-09, `a7b1dd2f`. Rank 2. **Fixed.**

A model found it, as a tester of `a7b1dd2f`. A customer paid twice, and the shop refunded the only payment that it saw. When the other was recorded, `refund_late` returned that too.

## The cause

A refund was set against the payments that had been recorded by then, so it seemed to come out of the price.

## The fix

It is set against those that had been made by then.

## What it cost

A payer who dates a late payment before a refund for damage gets that much less back unasked.

## Test

`a_double_payment_that_was_refunded_before_the_books_saw_it_leaves_the_price`, in [`late_refunds.rs`](../../crates/merchant/tests/service/late_refunds.rs).
