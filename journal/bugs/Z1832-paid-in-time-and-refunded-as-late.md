# Z1832: A payment that was in time was refunded as late

> 2027-01-09, `8c27150a`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `d4ce3c25`, in three storms and with no script. A tester of `8c27150a` then wrote one.

**How it showed.** Two of four validators paused for 7 s across ten invoices' deadlines, three times. Of 13 payers whose receipts were in time, 12 had their invoices expire as `late`, and `refund_late` sent their money back. Posting those receipts then changed nothing.

**Cause.** A stalled transfer is certified in more than one batch. The payer can get the first receipt, and the feed a later one. The service took that later date for proof that the payment was late. [H13](H13-goods-are-handed-over-and-refunded.md)'s fix helped only if the payer's receipt came first.

**Fix.** Only a read that began after the deadline, and did not count a payment, proves that it was not final by then. So if an invoice's whole price may have come by the time it expires, the books and the send log mark it, and `refund_late` leaves it to a person. The payer's receipt then makes it `overlooked`, however much later.

- Holding the invoice open was rejected: anyone could fail a shop's `/health` by paying a second late.
- A pause before the refund was rejected, since no length is right.
- Comparing the time of recording with that of expiry needs no mark, but fails on a slow clock.

**Cost.** A whole price that is truly late needs a person too, if it comes within about two seconds of the deadline, or while the service or the network is down. The invoice still says `late` until the payer's receipt is posted, since nobody else may have that.

**Test.** `refund_late_leaves_a_price_that_may_have_been_paid_in_time`, in [`second_receipts.rs`](../../crates/merchant/tests/service/second_receipts.rs).

Its tester then found [Z2019](Z2019-refund-late-still-returns-money-that-was.md).
