# Z5209: An offline backup signs a rival under another name

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as a tester of the clients.

**How it showed.** A backup from before the first signature was put back under another name, with no reboot, and signed a rival. So did a holder's.

**Cause.** The folder got its id only when it first signed, so neither its id nor its path matched.

**Fix.** It gets the id with its key file. A backup that 0.3.0 made before its first signature still has none.

**Cost.** One more small file in each wallet.

**Test.** `an_offline_folder_that_is_put_back_from_a_backup_signs_no_rival`, in `client/tests/sdk/once.rs`, which no longer opens the folder before its backup.
