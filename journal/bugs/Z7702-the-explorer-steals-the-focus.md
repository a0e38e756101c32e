# Z7702: The explorer's first screen takes the focus from the search box

> 2027-01-10, `7632d766`. Rank 3. **Fixed.**

**Found by** a model.

**How it showed.** Someone began to type while the first page loaded. The rest of their typing was lost.

**The cause.** The search box is there at once, and every screen gave its heading the focus when it came.

**The fix.** The first screen takes no focus. Nor does a later one, if the search box has been edited since it was asked for. It costs nothing.

**Tested by** the test of this name in [`explorer.test.ts`](../../sdk/typescript/test/explorer.test.ts), in Chromium, which failed without the fix.
