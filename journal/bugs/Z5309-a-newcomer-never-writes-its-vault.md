# Z5309: A newcomer copies nothing to a new vault's folder, and fills up

> 2027-01-10, `6b8a55a2`. Rank 3. **Open.**

**Found by** a model, as a tester.

- **Shows:** A newcomer starts on no store, with a new empty vault folder. It copies nothing, and ends as `full`. A founder with such a folder copies 60 parcels. A replaced disk with a new vault does the same. The log does name a subfolder to make.
- **Cause, as read:** `Copying::find_place` (`node/src/copier.rs`) marks any store that began with a recovery as `ANY_VAULT`. `put` then demands the network's subfolder.
- **What might mend it:** Refuse at the start, and give the step in the guides.

No fix has been tried. **The test** is [its script](../../check/open-bugs/operators/z5309_a_newcomer_never_writes_its_vault.py), which is expected to show it.
