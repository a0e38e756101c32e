# U15: An invoice expires though its payer holds a receipt

> 2027-01-09, `619b9194`. Rank 2. **Fixed,** as [the last section](#the-fix) says.

A model that tested `619b9194` listed it, from the limits that the documents admitted. A payer keeps a receipt from the validators, and blocks its payment with an opening of its own.

**Cause.** Validators give only the sum of such payments, and not their references.

**What was weighed.** Holding every invoice that this sum could pay would let one stranger stop all of a shop's invoices from expiring, for ever and at no cost. Validators would have to list blocked payments, which was not built.
No money is lost: the receipt marks the invoice `overlooked`.

**Test.** `a_blocked_payment_whose_receipt_is_withheld_holds_its_invoice`, in [`proofs.rs`](../../crates/merchant/tests/service/proofs.rs), is expected to fail.

**What a fix needs.** No rule of the shop's can do it. The honest voter that holds the lock may be the only one in a quorum, so one validator's word must be believed, and today that word is a bare sum which a liar can invent.
If validators listed the signed transfers, a liar could name only what the payer had signed, and a stranger only invoices whose ids it knows. That is a new signed page, with the round one that the undecided list has.
Two cheaper ways were weighed. A list that is not signed rests on a gateway. And a question about named invoices, asked apart from the read, misses a payment that settles at one validator in between.

## The fix

A reader can now ask for the blocked transfers too, in the same page and after the same round one. That is one new request in wire 6. Only the sender's signature comes with each, so a liar can name only an invoice whose id it knows.

The old code also let an invoice expire when the list was incomplete, or had over 16,384 transfers. It now holds each invoice that an unnamed transfer could pay. One liar could then have stopped all expiries, with an endless list.
So a gateway waits a moment for more than a quorum when some page is incomplete, the client takes the quorum that lacks least, and the shop asks its other gateways if that is not enough. During an upgrade, the old sum is treated in the same way.

**Cost.** [U18](U18-every-list-is-incomplete.md) now holds invoices, up to the sum that its attacker leaves frozen, where it could let one expire. Several forgotten transfers that pay one invoice in parts are still taken for one.

**Tests.** The expected failure is a plain test, beside a liar. The next in that file has old gateways. `blocked_payments_are_listed_in_pages…`, in [`lists.rs`](../../crates/sim/tests/traps/lists.rs), has the real rules of validators and a gateway.
