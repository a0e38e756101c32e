# Z1264: reopened with no gateway, the wallet called a paid order cancelled

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `4299d544`.

**How it showed.** Another device called a payment off, and paid its order in the next slot. The page said "Not known yet". Reopened with no gateway, it said "Nothing was paid".

**Cause.** The doubt rested on the last read, which is only in memory. With no read, no receipt seemed to be lacking.

**Fix.** A dead transfer's order is `unsure` until every lane has been read past its slot. Storing that a review had cleared it was considered and not tried: the other device can pay after that review.

**Cost.** After a reload, a cancelled or beaten payment with a reference shows as "Not known yet" until a gateway answers.

**Test.** The one marked Z1264 in `sdk/typescript/test/given-up.test.ts`.
