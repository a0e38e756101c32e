# Z6001: Packaged services cannot save rosters, so after a restart they know only the committees in their folder

> 2027-01-10, `6b8a55a2`. Rank 2. **Open.**

**Found by** a model, as a tester.

- **Shows:** A gateway runs as its own user, with a folder that root copied, as the guide has it. It follows four changes of keys, and logs "cannot save" only as INFO. After a restart it reaches no validator. One that may write there goes on. The script does not run systemd.
- With a stale folder, `lantern status` names the operator who has left, and `status --checkpoints` does not reach the new key.
- **Cause, as read:** All four units have `ProtectSystem=strict`, and the folder is in `/etc`. `NetworkFolder::keep_rosters` (`net/src/folder.rs`) has no other place.
- **What might mend it:** Keep the rosters in each service's own state too, and load the longer chain.

No fix has been tried. **The test** is [its script](../../check/open-bugs/operators/z6001_packaged_services_forget_rosters.py), which is expected to show it.
