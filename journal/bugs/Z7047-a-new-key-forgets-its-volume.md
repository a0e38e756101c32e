# Z7047: A new key that is made on the store's volume does not guard against its being unmounted

> 2027-01-10, `6b8a55a2`. Rank 3. **Open.**

**Found by** a model, as a tester.

- **Shows:** The store is on a volume, and the old key refuses to start without it. The new key is made on that volume, and then put in place of the old. With the volume unmounted, the validator now makes a new store on the bare mount point, and begins to recover. Under the package, `/var/lib/lantern` is the only lasting folder in which the validator's user may make the key. So it shows whenever that, or `/var`, is the volume.
- **Cause, as read:** `volume::note` (`node/src/volume.rs`) leaves the line out if the key lies on the volume. `new_key` (`cli/src/roster/describe.rs`) gives it the new file's passing place, and not `config.key`, where it will live.
- **What might mend it:** Test `config.key`, or copy the old key's `volume`.

No fix has been tried. **The test** is [its script](../../check/open-bugs/operators/z7047_a_new_key_forgets_its_volume.py), which is expected to show it.
