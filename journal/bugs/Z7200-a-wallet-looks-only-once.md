# Z7200: A TypeScript wallet that has seen another copy looks for its locks only once

> 2027-01-10, `6b8a55a2`. Rank 2. **Fixed.**

**Found by** a model, while it mended Z5218.

**How it showed.** In the test, another device had paid, and the wallet had refreshed. That device then left a lock in the next slot, and the wallet signed a rival.

**Cause.** A look was remembered for as long as the next slot stayed the same.

**Fix.** `turn` wants a look in each call, unless the last slot is this store's own.

**Cost.** One more round trip for the first payment after another copy's, or after a thaw or a call-off.

**Test.** "a wallet whose last slot was another copy's looks again before each payment", in `turns.test.ts`.
