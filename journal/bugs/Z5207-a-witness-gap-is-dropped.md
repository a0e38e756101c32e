# Z5207: A subscription misses a payment with no gap, beside an honest gateway

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as a tester of the clients.

**How it showed.** A subscriber came back after a payment was pruned. Its first gateway turned `gap` to false, and it was told nothing.

**Cause.** Only the lead's `gap` counted.

**Fix.** A witness's gap is checked, and reported, as the lead's is.

**Cost.** A subscriber that does not say what it holds gets the gaps of every gateway, and so more that hide nothing.

**Test.** `a_gap_that_only_a_witness_admits_is_reported`, in `client/tests/sdk/gaps.rs`.

**TypeScript** had the same fault, and has the same fix. While a gap is checked it now holds back the witnesses' cursors too, so that a restart is told again. See "a gap that only a witness admits is reported", in `gaps.test.ts`.
