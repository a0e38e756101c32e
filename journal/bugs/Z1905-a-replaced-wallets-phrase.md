# Z1905: the browser kept a replaced wallet's phrase under its key

> 2027-01-09, `8c27150a`. Rank 3. **Fixed.**

**Found by** a model, as a tester of `8c27150a`.

**How it showed.** By reading. Whoever had that key and the storage could open the phrase.

**Cause.** Only an unlock moved a phrase under the passphrase, and a replaced wallet is never unlocked.

**Fix.** Storing a phrase removes every one that an earlier release stored. The owner has been told that only its written phrase brings a replaced wallet back.

**Cost.** Nothing.

**Test.** The one marked Z1905, in `sdk/typescript/test/browser-tasks.test.ts`.
