# Z7043: A backup that is put back with no `recover` brings back a revoked approval

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as a tester.

- **Shows:** Approve a draft that gives seat 3 to a new key. Take the guide's backup, and revoke. Put the backup back, with no reboot and no `lantern recover`. The validator logs "the store's files are copies", doubts its disk, and then backs the draft. With two other approvals among four, the key is replaced, for good. The network was quiet, so the log had not grown since the backup.
- **Cause, as read:** `live` (`node/src/process.rs`) voids the approval only if the machine has booted or the phase is `Recovering`. A store that `home::is_copy` exposes is only `Doubting`.

**The fix.** Any start that doubts its disk drops the approval. **The cost:** an operator who changes the anchor, or moves the store's files, must approve again.

**The test** is `an_approval_outlasts_a_restart_and_not_a_restore`, in `cli/tests/validator/commands.rs`.
