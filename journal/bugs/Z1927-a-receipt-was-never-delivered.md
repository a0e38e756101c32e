# Z1927: A receipt that was handed in just before a stop was never delivered

> 2027-01-09, `8c27150a`. Rank 3. **Fixed.**

**Found by** a model, as a tester of `d4ce3c25`, by reading. The test below confirmed it.

**How it showed.** The invoice was paid, and validators never got the receipt from the shop.

**Cause.** The duty to deliver was noted only after two seconds of trying.

**Fix.** It is noted before the payment counts, and ended by the delivery.

**Cost.** Two more writes for each receipt that is handed in, and a copy in the send log. A restore delivers those again.

**Test.** `a_receipt_is_delivered_though_the_service_stops_before_it_answers`, in [`loose_ends.rs`](../../crates/merchant/tests/service/loose_ends.rs).
