# H13: Goods are handed over, and refunded too

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

A model found it, as a tester of `619b9194`. Two validators paused across an invoice's deadline, so its payment was certified twice. A till took the short receipt that was in time. The feed then brought the other, and `refund_late` sent the money back: 30 sales of 30.

## The cause

The till's route recorded nothing, and the books skipped every receipt of a slot that they knew.

## The fix

The route records the payment, and answers from the books. So the invoice is `paid` before the goods go, and the full receipt is stored when it comes.
Merely noting the short receipt's date was rejected: the invoice could still have been cancelled or held.

A second receipt that is in time takes a late payment out of its invoice, and counts it again. The send log repeats that, in either order.

## What it cost

A scan is now a write. A feed's repeat of a known sale takes one more query. A payment that is dated again moves in statements under `dated=made`, so no other payment is.

What was done before the second receipt came stays done. An expired invoice becomes `overlooked`, and only for the whole price. A payment whose refund has been asked for stays late, since `overlooked` would invite the shop to deliver as well.

## Tests

[`second_receipts.rs`](../../crates/merchant/tests/service/second_receipts.rs), and `a_sale_that_a_till_has_taken_is_paid_at_once_and_gets_its_full_receipt_later` in [`short.rs`](../../crates/cli/tests/gateway/short.rs).
