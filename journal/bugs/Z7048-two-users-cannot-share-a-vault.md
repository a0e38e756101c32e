# Z7048: Validators that run as different users cannot share a vault's folder, and one fills up

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as a tester.

- **Shows:** Two validators have one group, and a setgid folder that it may write. Their users' ids differ, as `useradd --system` may give on two machines, or on a standby. The first to write makes the network's folder and the hour's with mode 755. The other can never write, and ends as `full`. It does alert. With one id, both go on.
- **Cause, as read:** The folders in `Vault::put` are shared by all writers, and get their mode from the umask.

**The fix.** Before each parcel, `vault/src/sharing.rs` makes the network's folder and the hour's, and adds the vault's own permissions to them. So the maker of an older folder mends it, once upgraded.

**The cost.** Five more system calls for a parcel. A kill between making a folder and opening it shuts the others out until its maker is back, or the hour ends.

**The test** is `whoever_may_write_to_a_vault_may_write_to_the_folders_in_it`, in `vault/src/tests.rs`.

Under the shipped unit this fix fails: see [Z7820](Z7820-the-unit-forbids-sharing-a-vault.md).
