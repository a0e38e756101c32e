# Z7043: A backup that is put back with no `recover` brings back a revoked approval

> 2027-01-10, `6b8a55a2`. Rank 3. **Open.**

**Found by** a model, as a tester.

- **Shows:** Approve a draft that gives seat 3 to a new key. Take the guide's backup, and revoke. Put the backup back, with no reboot and no `lantern recover`. The validator logs "the store's files are copies", doubts its disk, and then backs the draft. With two other approvals among four, the key is replaced, for good. The network was quiet, so the log had not grown since the backup.
- **Cause, as read:** `live` (`node/src/process.rs`) voids the approval only if the machine has booted or the phase is `Recovering`. A store that `home::is_copy` exposes is only `Doubting`.
- **What might mend it:** Void it on every start that is not a plain restart.

No fix has been tried. **The test** is [its script](../../check/open-bugs/operators/z7043_a_restore_brings_back_a_revoked_approval.py), which is expected to show it.
