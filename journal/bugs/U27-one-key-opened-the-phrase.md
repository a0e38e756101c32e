# U27: one key opened the browser wallet's phrase

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, which read what the documents of `619b9194` admitted.

**How it showed.** The first account's key, with the browser's storage, gave the phrase, and so every other account.

**Cause.** The phrase was sealed under a secret of that key.

**Fix.** It is sealed under the passphrase. An older one is moved at the next unlock.

**Cost.** One more scrypt when a wallet is made, and at that unlock.

**Test.** The one marked U27 in `sdk/typescript/test/browser-tasks.test.ts`.
