# Z5304: An indexer that restarts with a stale folder takes newer committees' receipts for damage

> 2027-01-10, `6b8a55a2`. Rank 2. **Open.**

**Found by** a model, as a tester.

- **Shows:** One key is replaced, and the indexer restarts with Z6001's folder. It reports damage, and checks its whole database. If no validator answers for a few seconds, it sets aside every transfer since the change: 612 fell to 21. Their receipts get 503.
- They return once validators answer. They did not return with `rosters.json` alone, in 30 s. So after a lost network, the indexer cannot give those receipts.
- **Cause, as read:** `Piece::read` (`indexer/src/check.rs`) counts `Invalid::Committee` as broken. The rosters are not in the database. `scrub` salvages only while there are known holes.
- **What might mend it:** Store the rosters in the database, before any row that needs them. Never take an unknown committee for damage.

No fix has been tried. **The test** is [its script](../../check/open-bugs/operators/z5304_indexer_sets_sound_rows_aside.py), which is expected to show it.
