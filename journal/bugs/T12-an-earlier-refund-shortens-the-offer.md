# T12: An earlier refund shortens the one that is offered

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** A paid 10.00, and got 4.00 back for damage. B paid the same invoice, and the dashboard offered to return 6.00.

**Cause.** That of [H1](H1-refund-late-returns-too-little.md): an invoice's sums do not say in what order things came.

**Fix.** The form, the checkout page and the list for attention all ask `owed.rs`.

**Cost.** A few queries for an invoice that was overpaid.

**Test.** [`dashboard.test.js`](../../crates/demo/tests/dashboard.test.js), in Chromium, and `an_earlier_refund_takes_nothing_from_what_a_second_payer_is_owed`, in [`office.rs`](../../crates/merchant/tests/service/office.rs).
