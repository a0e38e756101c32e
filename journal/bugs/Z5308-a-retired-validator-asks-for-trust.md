# Z5308: A retired validator tells its operator to run `lantern trust`

> 2027-01-10, `6b8a55a2`. Rank 3. **Open.**

**Found by** a model, as a tester.

- **Shows:** After its key is replaced, `/ready` says that its disk is in doubt, that "only 0 other validators vote", and to run `lantern trust`. Three vote. The metric behind `ValidatorDoubtsItsDisk` is 1.
- **Cause, as read:** `LifeView::of` (`node/src/life.rs`) never asks `is_retired`.
- **What might mend it:** Give a retired key a condition of its own.

No fix has been tried. **The test** is [its script](../../check/open-bugs/operators/z5308_a_retired_validator_asks_for_trust.py), which is expected to show it.
