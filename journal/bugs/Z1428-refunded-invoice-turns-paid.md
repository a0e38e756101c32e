# Z1428: After a lost machine, a refunded invoice turned `paid`

> 2027-01-09, `d4ce3c25`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `d4ce3c25`.

**How it showed.** An invoice was cancelled, paid late and refunded. After a lost machine it turned `paid`.

**Cause.** The books had forgotten the cancellation, and counted the payment before they had learned of its refund.

**Fix.** After a loss, a payment of an older open invoice waits until the books have all that was sent. If it went back in full, it counts as late.
Expiring the invoice then was rejected, since another payer may have paid it in time.

**Cost.** Such payments wait for the learning or a write-off, and at first their receipts were not kept ([Z1686](Z1686-a-reboot-loses-a-sale.md)). An invoice that was paid and then wholly refunded, all since the backup, comes back unpaid: nothing is left to tell the two apart.

**Test.** `a_payment_that_went_back_before_a_loss_does_not_pay_its_invoice`, in [`replays.rs`](../../crates/merchant/tests/service/replays.rs).
