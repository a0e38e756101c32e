# F33: an invoice that closed at the passphrase's prompt was paid

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** The shop cancelled the invoice while `lantern pay` waited for the passphrase.

**Cause.** The command asked the shop, and then prompted.

**Fix.** The wallet itself asks, as its last step before signing. An answer serves for 2 s, and never across a prompt.

**Cost.** Two more requests to the shop after a prompt or a slow read.

**Test.** `an_invoice_that_closes_while_its_payer_is_asked_is_not_signed_for`, in `crates/client/tests/sdk/invoices.rs`.

**In TypeScript.** The shop is asked again after a signer that took over 2 s. The payment is signed by then, so it must be cancelled. The test is marked in `sdk/typescript/test/given-up.test.ts`.
