# Z5305: `roster revoke` succeeds while the store's volume is unmounted, and the draft then opens

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as a tester.

- **Shows:** With the store's volume unmounted, `recover` refuses. `roster revoke` exits with 0, and says "No draft was approved". After the mount, the validator backs the draft, and it opens.
- **Cause, as read:** `path`, in `node/src/approval.rs`, checks only that the folder exists.

**The fix.** `approve` and `revoke` check the key's volume, as every other command does. **The cost** is that they need the key's file to be there.

**The test** is `no_command_makes_or_marks_a_store_where_its_volume_is_not_mounted`, in `cli/tests/validator/disks.rs`.
