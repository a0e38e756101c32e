# Z5305: `roster revoke` succeeds while the store's volume is unmounted, and the draft then opens

> 2027-01-10, `6b8a55a2`. Rank 3. **Open.**

**Found by** a model, as a tester.

- **Shows:** With the store's volume unmounted, `recover` refuses. `roster revoke` exits with 0, and says "No draft was approved". After the mount, the validator backs the draft, and it opens.
- **Cause, as read:** `path`, in `node/src/approval.rs`, checks only that the folder exists.
- **What might mend it:** Call `volume::check` in `approve` and `revoke`.

No fix has been tried. **The test** is [its script](../../check/open-bugs/operators/z5305_revoke_on_an_unmounted_volume.py), which is expected to show it.
