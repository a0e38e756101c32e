# Z1875: A liar has a punctual payment certified again, and the shop calls it late

> 2027-01-09, `8c27150a`. Rank 2. **Partly fixed.**

**Who found it.** The model that tried to mend [Z1962](Z1962-a-seal-makes-a-payment-late.md). It also shows on `619b9194`.

**How it showed.** Five invoices were paid in time while the shop was down. After their deadline, one liar of four asked for votes on the same signed transfers, and served only those receipts. It answered first as the shop came back. All five ended `expired` and `late`, which breaks D59. Without the second votes, all five were `paid`.

**The cause.** Validators vote again for a transfer that has lately settled, so that a sender can get a lost receipt. Anyone may ask, under a new date. The shop judges by the first receipt that it gets. It would take an earlier one, but its feed brings no other.

**The fix.** Before an invoice expires with its whole price in hand, the service asks every gateway and every indexer for its own receipt of each late payment, and takes any that is in time. An indexer that ran meanwhile has the first.

**What is left.** With no such indexer, a liar wins if it also answers first at each gateway, since a lookup ends at the first receipt.
A feed's notices name transfers and carry no dates, so a gateway cannot tell that another validator has an earlier receipt. The remedy is a lookup that gives the earliest of a quorum's, which is a new route, and was not built.
Even that would miss a receipt that only the payer holds ([Z1832](Z1832-paid-in-time-and-refunded-as-late.md)). `refund_late` leaves such an invoice alone, and the payer's receipt [makes it `overlooked`](../../docs/merchants.md#too-little-too-much-too-late).

**What it cost.** A lookup at each source for each such payment. If one is silent, that round's invoices expire 5 s later.

**Its tests.** `an_invoice_does_not_expire_while_an_indexer_has_a_receipt_that_is_in_time`, in [`second_receipts.rs`](../../crates/merchant/tests/service/second_receipts.rs). Beside it, `an_invoice_does_not_expire_though_a_liar_answers_first_every_time` is expected to fail.
[The script](../../check/open-bugs/services/z1875_a_liar_dates_a_payment_late.py) has no indexer, and its liar must now win that race by luck, so CI does not play it. In one run after the fix, one invoice of five expired. In one with an indexer added, none did.
