# Z7047: A new key that is made on the store's volume does not guard against its being unmounted

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as a tester.

- **Shows:** The store is on a volume, and the old key refuses to start without it. The new key is made on that volume, and then put in place of the old. With the volume unmounted, the validator now makes a new store on the bare mount point, and begins to recover. Under the package, `/var/lib/lantern` is the only lasting folder in which the validator's user may make the key. So it shows whenever that, or `/var`, is the volume.
- **Cause, as read:** `volume::note` (`node/src/volume.rs`) leaves the line out if the key lies on the volume. `new_key` (`cli/src/roster/describe.rs`) gives it the new file's passing place, and not `config.key`, where it will live.

**The fix.** The volume is left out only if the key in the settings lies on it too. That costs nothing.

**The test** is `no_command_makes_or_marks_a_store_where_its_volume_is_not_mounted`, in `cli/tests/validator/disks.rs`.
