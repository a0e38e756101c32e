# Z5205: A move in a second tab drops the key that has the money

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as a tester of the clients.

**How it showed.** One tab moved the money. A tab that was open already repeated the move, and the browser's wallet then had nothing. Only the phrase on paper reached the money.

**Cause.** The move overwrote the stored key, whichever that was.

**Fix.** It stores nothing unless the stored key is this tab's. With [Z5900](Z5900-back-reopens-the-stolen-wallet.md), such a tab has usually reloaded by then.

**Cost.** None.

**Test.** "a tab that has not heard of it replaces no key", in `moving.test.ts`.
