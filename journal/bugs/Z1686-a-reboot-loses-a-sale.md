# Z1686: After a reboot, the service threw a sale's receipt away

> 2027-01-09, `d4ce3c25`. Rank 2. **Fixed.**

**Found by** a model, as a tester of the merchant fixes that followed `d4ce3c25`.

**How it showed.** While the machine was off, its owner paid by hand, validators pruned that receipt, and a customer paid an open invoice. After the boot the service dropped the sale each time that it saw it, and answered its receipt with `may_be_forgotten`. If validators pruned it before the write-off, it stayed missing.

**Cause.** The fix of Z1428 made such a payment wait until the books have all that was sent, and relied on the feed to show it again.

**Fix.** The receipt is stored at once, in the books and the send log, among those that are yet to be delivered. The task that delivers those now also counts them, and keeps each until both are done. The feed goes on past it. A receipt that is handed in meanwhile gets `catching_up`.
Counting the payment at once after a mere reboot was rejected, since a boot from a snapshot looks the same.

**Cost.** The invoice is still not known, and the sum counts as `missing`, until the learning ends or the operator writes off. Each receipt that waits is checked and delivered again every 2 s.

**Test.** `a_sale_that_awaits_a_write_off_keeps_its_receipt`, in [`pruned.rs`](../../crates/merchant/tests/service/pruned.rs).
