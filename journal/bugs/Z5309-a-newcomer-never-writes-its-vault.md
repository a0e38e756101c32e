# Z5309: A newcomer copies nothing to a new vault's folder, and fills up

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as a tester.

- **Shows:** A newcomer starts on no store, with a new empty vault folder. It copies nothing, and ends as `full`. A founder with such a folder copies 60 parcels. A replaced disk with a new vault does the same. The log does name a subfolder to make.
- **Cause, as read:** `Copying::find_place` (`node/src/copier.rs`) marks any store that began with a recovery as `ANY_VAULT`. `put` then demands the network's subfolder.

**The fix.** A key that a roster brought in, and that has never lost a store, has copied nowhere. So its vault may be as new as a founder's. Its life shows that, since each lost store takes a jump.

**What is left.** After a lost disk, a new empty folder cannot be told from a bare mount point, where parcels would vanish under the mount. So the operator must still make the network's subfolder. The log, and now the guide, say so. A newcomer that restarts between its first claim and its admission jumps twice, and is taken for such a one.

**What it cost.** A newcomer whose vault's volume has never been mounted writes to the mount point, as a founder does.

**The test** is the last in [`keeping.rs`](../../crates/cli/tests/keys/keeping.rs).
