# Z7201: TypeScript takes a lower lane's contest as proof that a transfer is undecided

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model that reviewed the code, as a part of Z6010.

**How it showed.** In the test, pages listed a transfer of lane 1 with the proof of a contest in lane 0, and the SDK took them. Rust refuses them.

**Cause.** It compared only sequences.

**Fix.** The lanes must be the same.

**Cost.** None.

**Test.** "a contest in one lane makes nothing in another undecided", in `vectors.test.ts`.
