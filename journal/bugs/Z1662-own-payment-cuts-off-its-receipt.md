# Z1662: on a slow link, a payment that closed its own invoice timed out

> 2027-01-09, `1471fa41`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `1471fa41`.

**How it showed.** Answers took 3 s. The shop said "paid" after 2 s, and `pay` used up its 10 s.

**Cause.** The request was dropped, and the rules for a call-off took several round trips to reach the receipt.

**Fix.** Both SDKs ask for the receipt beside those rules. Letting the request run on was rejected: if someone else has paid the invoice, dropping it is what takes the payment out of a gateway's queue. The message for a closed invoice no longer says "was not sent".

**Cost.** The receipt comes one round trip after the shop's word, which is later than the dropped answer would have.

**Test.** `a_payment_that_closes_its_invoice_before_its_answer_comes_needs_no_more_reads`, in `crates/client/tests/sdk/invoices.rs`, and the one marked Z1662 in `sdk/typescript/test/given-up.test.ts`.
