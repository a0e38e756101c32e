# U15: An invoice expires though its payer holds a receipt

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model that tested `619b9194` listed it, from the limits that the documents admitted. A payer keeps a receipt from the validators, and blocks its payment with an opening of its own.

**Cause.** Validators give only the sum of such payments, and not their references.

**What was weighed.** Holding every invoice that this sum could pay would let one stranger stop all of a shop's invoices from expiring, for ever and at no cost. Validators would have to list blocked payments, which was not built.
No money is lost: the receipt marks the invoice `overlooked`.

**Test.** `a_blocked_payment_whose_receipt_is_withheld_holds_its_invoice`, in [`proofs.rs`](../../crates/merchant/tests/service/proofs.rs), is expected to fail.
