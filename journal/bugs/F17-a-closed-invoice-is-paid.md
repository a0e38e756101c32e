# F17: a payment that had timed out was sent for a closed invoice

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** The shop cancelled the invoice, or a friend paid it. A repeat or `finish` moved the money, and `pay` said that nothing new was paid.

**Cause.** The shop was asked only before signing, and the outbox did not keep the link.

**Fix.** The outbox keeps a signed link, and the one place that sends a till's payment asks its shop. If the invoice is closed, the payment is never sent again, though it is reported paid if it closed the invoice itself. A repeat that finishes a payment says so. A row of `619b9194` has no link until a repeat brings one, so `finish` still sends that.

**Cost.** A later send takes two requests to the shop, and waits while the shop is down.

**Test.** `a_payment_that_timed_out_is_sent_again_only_if_its_shop_says_that_it_wants_it`, in `crates/client/tests/sdk/invoices.rs`.

**In TypeScript.** It has the same cure, which [T1](T1-keep-trying-pays-a-closed-invoice.md) describes. The test is marked in `sdk/typescript/test/given-up.test.ts`.
