# Z4721: Of two calls that signed one order offline, one could be refused

> 2027-01-10, `9d38412a`. Rank 2. **Fixed.**

**Found by** a flaky test of the TypeScript SDK, which failed once in eight runs on a busy machine.

**How it showed.** `signOffline` threw `blocked`, saying that nothing new was paid, though the other call had just signed that very order. Nothing was signed twice.

**Cause.** It looked for an earlier transfer of the order, and then for a free slot. A claim that came between the two was taken for another payment's.

**Fix.** It looks for the order again after the search for a slot, even if that has failed.

**Test.** `an order that two calls sign offline at once gets one code…`, in `sdk/typescript/test/counter.test.ts`, puts the claim at that moment. It failed without the fix.
