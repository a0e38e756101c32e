# U15: An invoice expires though its payer holds a receipt

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model that tested `619b9194` listed it, from the limits that the documents admitted. A payer keeps a receipt from the validators, and blocks its payment with an opening of its own.

**Cause.** Validators give only the sum of such payments, and not their references.

**What was weighed.** Holding every invoice that this sum could pay would let one stranger stop all of a shop's invoices from expiring, for ever and at no cost. Validators would have to list blocked payments, which was not built.
No money is lost: the receipt marks the invoice `overlooked`.

**Test.** `a_blocked_payment_whose_receipt_is_withheld_holds_its_invoice`, in [`proofs.rs`](../../crates/merchant/tests/service/proofs.rs), is expected to fail.

**What a fix needs.** No rule of the shop's can do it. The honest voter that holds the lock may be the only one in a quorum, so one validator's word must be believed, and today that word is a bare sum which a liar can invent.
If validators listed the signed transfers, a liar could name only what the payer had signed, and a stranger only invoices whose ids it knows. That is a new signed page, with the round one that the undecided list has.
Two cheaper ways were weighed. A list that is not signed rests on a gateway. And a question about named invoices, asked apart from the read, misses a payment that settles at one validator in between.
