# Z7048: Validators that run as different users cannot share a vault's folder, and one fills up

> 2027-01-10, `6b8a55a2`. Rank 3. **Open.**

**Found by** a model, as a tester.

- **Shows:** Two validators have one group, and a setgid folder that it may write. Their users' ids differ, as `useradd --system` may give on two machines, or on a standby. The first to write makes the network's folder and the hour's with mode 755. The other can never write, and ends as `full`. It does alert. With one id, both go on.
- **Cause, as read:** The folders in `Vault::put` are shared by all writers, and get their mode from the umask.
- **What might mend it:** Give new folders the mode of the vault's own. Or have the guide ask for one id, or for a group and `UMask=0002`.

No fix has been tried. **The test** is [its script](../../check/open-bugs/operators/z7048_two_users_cannot_share_a_vault.py), which is expected to show it.
