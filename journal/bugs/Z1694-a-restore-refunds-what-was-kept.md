# Z1694: A restore refunded late money that the shop had chosen to keep

> 2027-01-09, `d4ce3c25`. Rank 3. **Fixed.**

**Found by** a model, as a tester of the merchant fixes that followed `d4ce3c25`.

**How it showed.** An older build with `refund_late` kept a small late payment (Z1424). After the upgrade the shop dismissed it, and a restore then sent it back.

**Cause.** A restore raises `invoice.late` again, and `refund_late` did not look at dismissals.

**Fix.** It leaves alone an invoice that is dismissed at all that it has received.

**Cost.** Such a payment that nobody has dismissed still goes back after a restore, as the setting asks. The changelog says so.

**Test.** `late_money_that_the_shop_has_chosen_to_keep_does_not_go_back`, in [`late_refunds.rs`](../../crates/merchant/tests/service/late_refunds.rs).
