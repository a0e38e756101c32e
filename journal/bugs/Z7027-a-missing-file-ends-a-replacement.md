# Z7027: With the ceremony's file missing, `holder join` calls a replacement done, and the leaver can still sign

> 2027-01-10, `6b8a55a2`. Rank 3. **Open.**

**Found by** a model, as a tester.

- **Shows**: after `holder replace`, `ceremony.json` is lost, or is on a drive that is not mounted. `holder join ceremony.json` exits with 0 and says "You hold a share of… Back up your folder, and destroy its older backups". Only a line in the log mentions the file. The next stayer gets the same, with no warning. The leaver still signs with a stayer's live folder. Only the newcomer is refused.
- **Cause**, as read: `Turn::join` (`cli/src/holder.rs`) makes a missing file again from `last_ceremony`, which is the *first* ceremony. "Done" does not name the holders.
- **What might mend it:** print the holders with "done", and "this ceremony had ended before". Have `replace` note its plan in the folder.

No fix has been tried. **The test** is [its script](../../check/open-bugs/wallets/z7027_a_missing_file_ends_a_replacement.py), which is expected to show it.
