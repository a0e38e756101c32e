# F31: `lantern cancel` made every earlier pending payment

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** A wrong payout was called off, newest row first. `cancel 2` paid the rows 0 and 1.

**Cause.** A slot can be filled only after those before it, so `cancel` sent them.

**Fix.** It marks the payment as given up, and is pending while an earlier one is neither settled nor cancelled. It names that one.

**Cost.** Cancelling a middle row takes a `finish` too.

**Test.** `cancelling_makes_no_other_payment`, in `crates/client/tests/sdk/cancelling.rs`.

**In TypeScript.** `cancel` fails with `pending` behind another pending payment. The test is marked in `sdk/typescript/test/given-up.test.ts`.
