# F19: an order was paid by its reference, and again by its link

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** One folder paid with `--reference`, an id or a payout's row, and then paid the link. The shop had 14.00 for 7.00.

**Cause.** A link was looked up only by its key, and among transfers from elsewhere.

**Fix.** By the [one rule](../decisions/one-rule-for-already-paid.md), any live transfer with an order's contents is its payment. The other way round was as wrong: a payment with no link that repeats a paid link now needs its payer's word, and such a draft is refused.

**Cost.** A new link's payment scans the outbox a few more times. An index would have slowed every long payout.

**Test.** `an_order_that_was_paid_by_its_reference_is_not_paid_by_its_link` and `a_link_that_was_paid_is_paid_again_only_on_purpose`, in `crates/client/tests/sdk/once.rs`.

**In TypeScript.** It did not have this bug, but decided the matter in several places. They are now one, `paid.ts`. The test is marked in `sdk/typescript/test/given-up.test.ts`.
