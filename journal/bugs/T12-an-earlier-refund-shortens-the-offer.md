# T12: An earlier refund shortens the one that is offered

> 2027-01-09, `619b9194`. Rank 2. **Partly fixed.**

A model found it, as a tester of `619b9194`. A paid 10.00, and got 4.00 back for damage. B paid the same invoice, and the dashboard offered to return 6.00.

The cause and the fix are those of [H1](H1-refund-late-returns-too-little.md), and 10.00 is now offered. That costs two queries on the page of an overpaid invoice.

## What is left

The list for attention and the checkout page still go by the invoice's sums, which do not say in what order things came. So the invoice leaves that list if someone types 6.00, and the checkout page understates what B is owed.

## Test

[`dashboard.test.js`](../../crates/demo/tests/dashboard.test.js), in Chromium.
