# F3: a code from `lantern sign` was sent unasked, and its link was paid again

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** No till sent the code. The folder's next payment did, and paying the sale's link gave the shop 14.00 for 7.00.

**Cause.** Offline signing stored a plain pending row, and a link's review saw only rows from elsewhere.

**Fix.** A draft's row is at a till, for holders too. By the [one rule](../decisions/one-rule-for-already-paid.md), it is its link's payment. A row that `619b9194` signed offline cannot be told from any other, so the next payment still sends that, and the command says so.

**Cost.** A folder that also pays online must finish or cancel a code first.

**Test.** `what_was_signed_for_a_till_is_sent_only_when_asked_for_and_pays_its_link`, in `crates/client/tests/sdk/once.rs`.

**In TypeScript.** It did not have this bug, but decided the matter in several places. They are now one, `paid.ts`. The test is marked in `sdk/typescript/test/given-up.test.ts`.
