# Z7041: A packaged validator stays down if it starts while its vault's volume is away

> 2027-01-10, `6b8a55a2`. Rank 2. **Fixed.**

**Found by** a model, as a tester, with the real package under systemd in QEMU.

- **Shows:** The vault is `/mnt/nas/vault`, with `ReadWritePaths=/mnt/nas/vault`, as `history.md` and the unit say. The validator is killed, or its machine reboots, while `/mnt/nas` is not mounted. The unit fails with `226/NAMESPACE`, and stays `failed` after the volume is back. The program itself starts and votes with that folder away. A vault that is itself the mount point resumed once mounted.
- **Cause, as read:** `ReadWritePaths` fails on a missing path. That is an exit code, which `Restart=on-abnormal` does not retry. The unit is not ordered after the vault's mount either, so a network volume races it at each boot.

**The fix.** The units retry status 226, so it starts once the volume is back. The guide now says to name the mount point, with which it does not wait at all.

**The cost.** A unit that names a folder which never comes retries every 2 s.

**The test** is `every_unit_restarts_however_often_it_is_killed`, in `cli/tests/validator/operating.rs`. It only reads the units. The fix has not been run under systemd.
