# Z5304: An indexer that restarts with a stale folder takes newer committees' receipts for damage

> 2027-01-10, `6b8a55a2`. Rank 2. **Fixed.**

**Found by** a model, as a tester.

- **Shows:** One key is replaced, and the indexer restarts with Z6001's folder. It reports damage, and checks its whole database. If no validator answers for a few seconds, it sets aside every transfer since the change: 612 fell to 21. Their receipts get 503.
- They return once validators answer. They did not return with `rosters.json` alone, in 30 s. So after a lost network, the indexer cannot give those receipts.
- **Cause, as read:** `Piece::read` (`indexer/src/check.rs`) counts `Invalid::Committee` as broken. The rosters are not in the database. `scrub` salvages only while there are known holes.

**The fix** is [one holder of the chain](../decisions/one-holder-of-the-rosters.md), which saves a roster before any row can be verified by it. If the indexer still meets an unknown committee, it asks the validators. It takes that for damage only if a quorum has no more rosters, and otherwise waits and says why.

**What it cost.** A row whose committee's number is damaged is mended only while a quorum answers. The rosters are not in the database, so one that is moved to a new machine after a lost network needs `rosters.json`. Rows that 0.3.0 has set aside still return only once validators answer.

**The test** is the first in [`keeping.rs`](../../crates/cli/tests/keys/keeping.rs).
