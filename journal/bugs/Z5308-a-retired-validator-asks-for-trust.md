# Z5308: A retired validator tells its operator to run `lantern trust`

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as a tester.

- **Shows:** After its key is replaced, `/ready` says that its disk is in doubt, that "only 0 other validators vote", and to run `lantern trust`. Three vote. The metric behind `ValidatorDoubtsItsDisk` is 1.
- **Cause, as read:** `LifeView::of` (`node/src/life.rs`) never asks `is_retired`.

**The fix.** A retired key has a condition of its own, `retired`, which says to stop it. It does not count as doubting. **It cost** nothing.

**The test** is the last in [`keeping.rs`](../../crates/cli/tests/keys/keeping.rs).
