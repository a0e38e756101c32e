# Z2125: A very long `timeoutMs` made every TypeScript call fail at once

> 2027-01-09, `aade21d3`. Rank 3. **Fixed.**

**Found by** a model, as a tester of `aade21d3`.

**How it showed.** With `Infinity` or 2^31, calls failed with `unreachable` on a sound network.

**Cause.** `setTimeout` takes any such time for 1 ms.

**Fix.** A client and an indexer cut their timeout to about 23 days.

**Cost.** Nothing.

**Test.** The one marked Z2125, in `sdk/typescript/test/timeouts.test.ts`.
