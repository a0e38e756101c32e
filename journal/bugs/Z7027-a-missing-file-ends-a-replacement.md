# Z7027: With the ceremony's file missing, `holder join` calls a replacement done, and the leaver can still sign

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as a tester.

- **Shows**: after `holder replace`, `ceremony.json` is lost, or is on a drive that is not mounted. `holder join ceremony.json` exits with 0 and says "You hold a share of… Back up your folder, and destroy its older backups". Only a line in the log mentions the file. The next stayer gets the same, with no warning. The leaver still signs with a stayer's live folder. Only the newcomer is refused.
- **Cause**, as read: `Turn::join` (`cli/src/holder.rs`) makes a missing file again from `last_ceremony`, which is the *first* ceremony. "Done" does not name the holders.

**The fix.** A missing file is made again only for a ceremony that is under way. If the holder's last one has ended, `join` fails, and saves that as `ended-ceremony.json`, for any holder who has not seen its end. Under its own name, it would have fooled the next stayer.
The twin is an old file that is carried by mistake. `join` now names the holders, says that the ceremony had ended before, and does not tell anyone to destroy backups.

**The cost.** Whoever loses the file after the end gets an error, and carries another file. A repeat with an old file still exits with 0, since any command may be repeated.

**The test** is `neither_a_missing_file_nor_an_old_one_passes_for_a_new_ceremony`, in `cli/tests/signing/holders.rs`.
