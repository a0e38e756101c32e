# Z7801: In TypeScript, a call that begins during a cancel pays the order

> 2027-01-10, `8526e44a`. Rank 1. **Partly fixed.**

**Found by** a model, as it looked for twins of [Z7751](Z7751-a-running-call-pays-what-was-cancelled.md). It was shown against a fake committee, and not on real processes.

**How it showed.** `pay` began while `cancel` ran, and queued behind it. The one said `cancelled`, and the other then paid.

**Cause.** A call that found the withdrawal stored took itself for a later one. That is stored when a cancel begins.

**Fix.** A withdrawal does not count as earlier while the same `Wallet` has yet to answer its cancel. The store does not say whether another process has, so a call there still pays anew.

**Cost.** None.

**Test.** "is not paid by a call that begins before its cancel is answered", in `sdk/typescript/test/given-up.test.ts`.
