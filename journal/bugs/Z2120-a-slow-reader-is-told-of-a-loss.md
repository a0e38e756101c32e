# Z2120: A feed said that money was proved missing, and then showed all of it

> 2027-01-09, `aade21d3`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `aade21d3`.

**How it showed.** After a gap, a subscriber took 5 ms to store each of 3,000 payments. It was told that over half were lost, and then got them all.

**Cause.** Both SDKs gave their verdict 5 s after the check's read, and counted what was still unread in the feed as lost.

**Fix.** They state a loss only once the subscriber has waited 3 s for its feed, and got no payment. Time that the subscriber spends on an event does not count.

**Cost.** A real loss is told 3 s later. A feed that stays busy for 15 s more has its gap reported then, with no sum.

**Test.** Those marked Z2120, in `crates/client/tests/sdk/gaps.rs` and `sdk/typescript/test/gaps.test.ts`.
