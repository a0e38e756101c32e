# F23: after Ctrl-C at a till, the next payment sent the abandoned one

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** A payer interrupted a link's payment, and paid cash. The next payment sent it.

**Cause.** The leave to send was stored, for any call to use, until the first call's timeout.

**Fix.** The leave is in the asking call's memory. The stored time only tells other calls to wait, and they sign nothing meanwhile. A lock file for each call would end that wait sooner, but is not needed for safety.

**Cost.** After a kill, the next payment waits up to one timeout before it says `unasked`. Payments behind a till's wait for it, where they helped to send it.

**Test.** `a_payment_that_was_interrupted_at_a_till_is_not_sent_by_the_next`, in `crates/client/tests/sdk/cancelling.rs`.

**In TypeScript.** Only a call that asks for the payment sends it. Others wait, and are then `blocked`. The test is marked in `sdk/typescript/test/given-up.test.ts`.
