# Z1081: The dashboard offers a forgotten refund again

> 2027-01-09, `a7b1dd2f`. Rank 1. **Fixed.**

**Found by** a model, as a tester of `a7b1dd2f`.

**How it showed.** An invoice of 10.00 was paid 14.00, and 4.00 went back. After a lost machine, the dashboard listed it, and offered and sent 4.00 again.

**Cause.** A discovered refund lowered only the cap on its payment, and not the invoice's surplus.

**Fix.** The surplus, the form, its basis, the checkout page and the lists for attention all count discovered refunds. Adding them to the stored sums was rejected, since a refund may be discovered before its payment is back.

**Cost.** A few queries for each page with a refund form, and for each row of a list for attention.

**Test.** `the_dashboard_does_not_offer_a_forgotten_refund_again` and the one after it, in [`office.rs`](../../crates/merchant/tests/service/office.rs).
