# Z1930: After "Keep the money", the checkout page still sent the payer for a refund

> 2027-01-09, `8c27150a`. Rank 3. **Fixed.**

**Found by** a model, as a tester of `d4ce3c25`, by reading. The test below confirmed it.

**How it showed.** A shop that had delivered anyway was asked for the money too.

**Cause.** The page did not look at dismissals.

**Fix.** It says that the shop has kept the money, until more comes.

**Cost.** One more read for a page that shows odd money.

**Test.** `a_payer_is_not_sent_for_a_refund_of_money_that_the_shop_has_kept`, in [`loose_ends.rs`](../../crates/merchant/tests/service/loose_ends.rs).
