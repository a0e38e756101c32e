# Z6001: Packaged services cannot save rosters, so after a restart they know only the committees in their folder

> 2027-01-10, `6b8a55a2`. Rank 2. **Fixed.**

**Found by** a model, as a tester.

- **Shows:** A gateway runs as its own user, with a folder that root copied, as the guide has it. It follows four changes of keys, and logs "cannot save" only as INFO. After a restart it reaches no validator. One that may write there goes on. The script does not run systemd.
- With a stale folder, `lantern status` names the operator who has left, and `status --checkpoints` does not reach the new key.
- **Cause, as read:** All four units have `ProtectSystem=strict`, and the folder is in `/etc`. `NetworkFolder::keep_rosters` (`net/src/folder.rs`) has no other place.

**The fix** is [one holder of the chain](../decisions/one-holder-of-the-rosters.md). A network that is loaded from a folder saves each roster itself, there or else in the user's state. The units needed no change. Moves are now kept too, and so are a shop's renewed short keys, which had the same fault.

**What it cost.** One synced write for each roster, on the thread that learns of it. `Client::keeping_rosters` is gone.

**The tests** are the first in [`keeping.rs`](../../crates/cli/tests/keys/keeping.rs), and the four changes of keys in [the package's check](../../deploy/debian/check).
