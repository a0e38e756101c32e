# Z7089: A store that is copied back over itself, on a quiet network, brings back a revoked approval

> 2027-01-10, `6b8a55a2`. Rank 3. **Open.**

**Found by** a model, as a tester.

**Rank 3.** It is the rest of Z7043. The guide says to restore otherwise, and to run `recover`. **0.3.0 has it too.**

**How it shows.** On a quiet network: approve a new key, copy the store, revoke, stop, `cp -a backup/. store/`, and start. There is no doubt and no warning. With two other approvals the key is replaced. It is the same with an anchor. With no copy back, the roster does not open in 45 s.

**Cause.** The files keep their inodes, and the log has not grown, so nothing doubts. A revocation leaves no trace outside the store. By reading, a file system's rollback with no reboot would do the same.

**What might mend it.** Note the approved draft's id in the witness, or the revocation in the log, and believe the file only if they agree.

**Script.** `z7089_a_disk_that_goes_back_in_place_keeps_an_approval.py`

No fix has been tried. **The test** is [its script](../../check/open-bugs/nodes/z7089_a_disk_that_goes_back_in_place_keeps_an_approval.py), which is expected to show it.
