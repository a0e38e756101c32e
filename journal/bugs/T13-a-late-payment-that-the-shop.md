# T13: A late payment that the shop keeps never leaves the list for attention

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** A shop kept a late payment, and delivered. It stayed listed, which invited a colleague to refund it.

**Cause.** Only a refund cleared the list.

**Fix.** "Keep the money", or `POST …/dismiss`, clears an invoice or an unmatched payment, until more comes. That is logged, and the record's page says so.

**Cost.** One row for each.

**Test.** `money_that_the_shop_keeps_needs_no_attention_until_more_comes`, in [`office.rs`](../../crates/merchant/tests/service/office.rs), and `dashboard.test.js`.
