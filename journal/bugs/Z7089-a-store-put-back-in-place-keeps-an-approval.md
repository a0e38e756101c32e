# Z7089: A store that is copied back over itself, on a quiet network, brings back a revoked approval

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as a tester.

**Rank 3.** It is the rest of Z7043. The guide says to restore otherwise, and to run `recover`. **0.3.0 has it too.**

**How it shows.** On a quiet network: approve a new key, copy the store, revoke, stop, `cp -a backup/. store/`, and start. There is no doubt and no warning. With two other approvals the key is replaced. It is the same with an anchor. With no copy back, the roster does not open in 45 s.

**Cause.** The files keep their inodes, and the log has not grown, so nothing doubts. A revocation leaves no trace outside the store. By reading, a file system's rollback with no reboot would do the same.

**The fix.** `approve` and `revoke` also note the operator's last word beside the witness, which is in memory, and in no copy of the store. An approval counts only if no such note denies it. A reboot loses the note, but voids the approval anyway.
To tell a copy by its inode or its times would have missed a file system's rollback.

**What it cost.** A small file in `/run/lantern` or `/dev/shm`. A command that runs in another container leaves no note there. A snapshot of memory takes the note back with it.

**The test** is `a_store_that_goes_back_in_place_brings_back_no_approval`, in `cli/tests/validator/commands.rs`.
