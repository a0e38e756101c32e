# Z3203: Each of a browser's posts repeats its CORS preflight

> 2027-01-10, `806db036`. Rank 3. **Fixed.**

**Found by** a model, which played an exchange's engineer.

**How it showed.** At a round trip of 300 ms, unlocking the browser wallet took 5 requests and 3.2 s. Without the cause it took 3, and 2.4 s.

**Cause.** The client set `cache: "no-store"`, with which Chromium also skips its cache of preflights.

**Fix.** Posts no longer set it. Other requests still do, since a gateway of 0.2.0 does not forbid caching, and they need no preflight.

**Test.** `sdk/typescript/test/browser-preflights.test.ts`.
