# Z1875: A liar has a punctual payment certified again, and the shop calls it late

> 2027-01-09, `8c27150a`. Rank 2. **Open.**

**Who found it.** The model that tried to mend [Z1962](Z1962-a-seal-makes-a-payment-late.md). It also shows on `619b9194`.

**How it showed.** Five invoices were paid in time while the shop was down. After their deadline, one liar of four asked for votes on the same signed transfers, and served only those receipts. It answered first as the shop came back. All five ended `expired` and `late`, which breaks D59. Without the second votes, all five were `paid`.

**The cause.** Validators vote again for a transfer that has lately settled, so that a sender can get a lost receipt. Anyone may ask, under a new date. The shop judges by the first receipt that it gets. It would take an earlier one, but its feed brings no other.

**The fix.** There was no time for one. A gateway could pass on a second receipt that has an earlier date, and a shop could call no payment late until a quorum's feeds have been read. Meanwhile, the payer's own receipt [mends the invoice](../../docs/merchants.md#too-little-too-much-too-late), unless a refund has been asked for.

**What it cost.** Nothing was changed.

**Its test.** [Its script](../../check/open-bugs/services/z1875_a_liar_dates_a_payment_late.py) shows it.
