# Z7810: A laggard that hears no quorum stalls payments and deliveries

> 2027-01-10, `19b84eac`. Rank 2. **Fixed.**

**Found by** a model, as a tester of the fixes. It came with [Z10](Z10-no-room-to-catch-up.md#a-share-for-each-that-is-cut-off)'s fix.

**How it showed.** Among four, one was down, and another came back 100,000 payments behind, with a link to only one peer. It stopped at its share. A delivery through a gateway got 503 for all 35 s, and a sender with no gateway could not pay.
A narrow link also passed for isolation, and made catching up two to three times slower. That is Z7811.

**Cause.** The rule asked whether a quorum answered the validator. The brief asks only that the sender reach one. By arithmetic, the share among 100 was under 2 s of the full load.

**The fix** takes the rule out. It ended only one way to Z10, which needs a liar, and that liar's feed is another. This took only faults that the brief promises to bear. It is the third limit on news to fall on honest recovery.

**The cost** is that Z10 is open as it was found. The tester's two scripts no longer show the bug. No test in CI plays this laggard.
