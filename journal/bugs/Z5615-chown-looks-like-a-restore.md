# Z5615: `chown -R` on an anchor's files counts as a restore, and costs a recovery

> 2027-01-10, `6b8a55a2`. Rank 3. **Open.**

**Found by** a model, as a tester.

The owner did not even change. Its validator gave no vote for 16 s, and took a new life. `anchors.md` lists only real restores.
Cause: `node/src/stamp.rs` hashes `pg_stat_file().change`, which moves with any change of metadata. Kubernetes makes one at each mount with `fsGroup` (as read).
Kind: upkeep that touches files. It errs on the safe side, so a line in the guide may do.

No fix has been tried. **The test** is [its script](../../check/open-bugs/nodes/z5615_chown_looks_like_a_restore.py), which is expected to show it.
