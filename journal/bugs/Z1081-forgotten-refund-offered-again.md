# Z1081: The dashboard offers a forgotten refund again

> 2027-01-09, `a7b1dd2f`. Rank 1. **Partly fixed.**

A model found it, as a tester of `a7b1dd2f`. An invoice of 10.00 was paid 14.00, and 4.00 went back. After a lost machine, the dashboard offered and sent 4.00 again.

## The cause

A discovered refund lowered only the cap on its payment, and not the invoice's surplus.

## The fix

The surplus, the form and its basis all count discovered refunds.
The invoice is still listed as needing attention, since that goes by its stored sums. `an_invoice_whose_refund_was_forgotten_needs_no_attention` shows that, and is expected to fail. Adding discovered refunds to those sums was not tried.

## What it cost

Up to two queries for each page with a refund form.

## Test

`the_dashboard_does_not_offer_a_forgotten_refund_again`, in [`office.rs`](../../crates/merchant/tests/service/office.rs).
