# Z3003: One interrupted payment makes the wallet hold back the next

> 2027-01-10, `806db036`. Rank 2. **Fixed.**

**Found by** a model, as a tester.

**How it showed.** `lantern pay` was killed as its transfer left. That settled, and its receipt was pruned. Every later payment was signed and held back, until its owner added `--not-paid-before`.

**Cause.** A payment is held back if another copy of the key may have made it in a slot that was undecided when it was signed. The wallet took a slot for undecided while its own row was pending, though that command's read had shown it settled.

**Fix.** The read counts. TypeScript was not affected, since it signs only for the next slot. Python shares the fix.

**Test.** `an_interrupted_payment_whose_receipt_is_pruned_holds_back_no_other`, in `client/tests/sdk/copies.rs`.
