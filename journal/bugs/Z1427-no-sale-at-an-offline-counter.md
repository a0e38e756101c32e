# Z1427: the browser wallet could not pay at a counter whose shop had no connection

> 2027-01-09, `d4ce3c25`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `d4ce3c25`.

**How it showed.** With the shop's uplink down, **Pay** refused a till's signed link, with no way round.

**Cause.** The fix for T3 refused every link whose shop cannot be asked.

**Fix.** For a till's link the page says what it cannot check, and pays on its user's word. It does not go on by itself, since anyone can add `keys` to a link.

**Cost.** One more question at such a counter.

**Test.** The one marked Z1427 in `sdk/typescript/test/browser-till.test.ts`.
