# Z7202: A thief's call-off ends a TypeScript move or sweep

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, while it mended Z4821.

**How it showed.** In the test, another copy took the move's slot with a call-off. `moveAll` failed with `cancelled`, which also ends `sweep`.

**Cause.** Only `beaten` was tried again.

**Fix.** So is `cancelled`, unless this store cancelled it.

**Cost.** None.

**Test.** "a thief's call-off does not end a move", in `moving.test.ts`.
