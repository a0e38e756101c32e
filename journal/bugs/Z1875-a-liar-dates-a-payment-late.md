# Z1875: A liar has a punctual payment certified again, and the shop calls it late

> 2027-01-09, `8c27150a`. Rank 2. **Fixed,** by [the third fix](#the-third-fix).

**Who found it.** The model that tried to mend [Z1962](Z1962-a-seal-makes-a-payment-late.md). It also shows on `619b9194`.

**How it showed.** Five invoices were paid in time while the shop was down. After their deadline, one liar of four asked for votes on the same signed transfers, and served only those receipts. It answered first as the shop came back. All five ended `expired` and `late`, which breaks D59. Without the second votes, all five were `paid`.

**The cause.** Validators vote again for a transfer that has lately settled, so that a sender can get a lost receipt. Anyone may ask, under a new date. The shop judges by the first receipt that it gets. It would take an earlier one, but its feed brings no other.

**The fix.** Before an invoice expires with its whole price in hand, the service asks every gateway and every indexer for its own receipt of each late payment, and takes any that is in time. An indexer that ran meanwhile has the first.

**The second fix.** With no indexer, a liar still won if it answered first at each gateway, since a lookup ends at the first receipt. That was Z3310. Gateways now take `?earliest=true`, and answer with the earliest of a quorum's receipts.
An honest validator shows the receipt that it settled by. So if a quorum had settled the payment in time, every quorum holds a receipt that is in time. The simulator does not play this.
If no gateway and no indexer answers, as when validators have pruned theirs, the late date may be the liar's. The invoice is then held.

| Option | Verdict |
|---|---|
| Refuse to start with no indexer | The wrong answer comes back whenever that indexer was down too |
| Hold every invoice whose price came before the first read after its deadline | Right even if all gateways lie. But each payer who is a second late, and each late payment in an outage, then fails `/health` |
| The earliest of `f + 1` receipts | The honest one among them may have been away, and settled by the second certificate |

**What is left.** That none is earlier is a gateway's word, so the shop needs one honest gateway of this release, or one honest indexer. To end that, validators would have to sign the date that they settled by.
Nobody can find a receipt that only the payer holds ([Z1832](Z1832-paid-in-time-and-refunded-as-late.md)). In both cases `refund_late` leaves the invoice alone, and the payer's receipt [makes it `overlooked`](../../docs/merchants.md#too-little-too-much-too-late).

**What it cost.** Every validator makes a receipt, for each gateway and each late payment that completes a price. If a source is silent, that round's invoices expire 5 s later. A truly late price whose receipts were pruned during an outage is now held, unless there is an indexer.

**Its tests.** The last four in [`second_receipts.rs`](../../crates/merchant/tests/service/second_receipts.rs), of which the one where every gateway lies is expected to fail. And `the_earliest_receipt_is_that_of_a_quorum_whatever_a_liar_shows`, in [`lookups.rs`](../../crates/gateway-rules/tests/gateway/lookups.rs).

## The third fix

The service no longer says what it cannot know. An invoice whose price is in hand, under whatever dates, is held. Only a read proves a payment late, and an invoice that such a read has expired is not in question.
The objection in the table was that any payer could fail `/health`. So this hold fails none: the invoice is in the list for attention, where it was before. A refund closes it, so a shop that refunds late money needs no new step.
Validators' signed dates would have been a new message, and would still miss a receipt that only the payer holds. The search for an earlier receipt stays, since it spares a person most cases.

**Cost.** A whole price that is truly late, and that comes in an outage or within two seconds of the deadline, leaves its invoice `open` until someone acts. The expected failure is a plain test.
