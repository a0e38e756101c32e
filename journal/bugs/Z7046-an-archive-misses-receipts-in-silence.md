# Z7046: An archive that has missed receipts does not say so

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as a tester.

- **Shows:** An archive and a validator with a vault are both down until their peers have pruned. The second logs an error, and sets the metrics of `VaultLacksReceipts`. The archive has no log line, metric or field of `/status` about it. A new indexer then gets 2,807 of 4,280 transfers, for good. So nobody learns of the hole while another indexer could still fill it.
- **Cause, as read:** `replica/missing.rs` knows which receipts an archive lacks, but only `checkpoint/backfill.rs` reads that. Only the copier reports a jump, and it runs only with a vault.

**The fix.** An archive logs when it begins to search, and when it gives up. `archive_missing_receipts` is 1 meanwhile, and `archive_missed_time_seconds` is when it gave up. `ArchiveLacksReceipts` fires on either after ten minutes, so a search that waits for a dead peer shows too.

**The cost.** An archive whose list was damaged, or that was killed as it installed, lists every slot and cannot strike them all off. It then alerts, though it may lack nothing. A restart clears the time, and the alert lasts an hour.

**The tests** are `an_archive_says_that_it_lacks_receipts_which_no_peer_has`, in `cli/tests/validator/indexing.rs`, and a case in `deploy/alerts.test.yml`.
