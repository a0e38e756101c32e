# Z1077: An invoice that closes while `pay` is retrying is paid

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

**Found by** a model, as a tester of the fixes to `619b9194`.

**How it showed.** The link to the gateway dropped transfers. The shop cancelled the invoice, the link healed 7 s later, and the running command paid.

**Cause.** The shop was asked once, before the retries.

**Fix.** It is asked every 2 s during them, as in TypeScript.

**Cost.** Two requests to the shop for each 2 s of a slow payment. An invoice that closes after the last answer can still be paid.

**Test.** `a_payment_is_retried_only_until_its_invoice_closes`, in `crates/client/tests/sdk/invoices.rs`.
