# Z7046: An archive that has missed receipts does not say so

> 2027-01-10, `6b8a55a2`. Rank 3. **Open.**

**Found by** a model, as a tester.

- **Shows:** An archive and a validator with a vault are both down until their peers have pruned. The second logs an error, and sets the metrics of `VaultLacksReceipts`. The archive has no log line, metric or field of `/status` about it. A new indexer then gets 2,807 of 4,280 transfers, for good. So nobody learns of the hole while another indexer could still fill it.
- **Cause, as read:** `replica/missing.rs` knows which receipts an archive lacks, but only `checkpoint/backfill.rs` reads that. Only the copier reports a jump, and it runs only with a vault.
- **What might mend it:** Export the count of missing receipts, log it, and alert when it stays above zero.

No fix has been tried. **The test** is [its script](../../check/open-bugs/operators/z7046_an_archive_misses_receipts_in_silence.py), which is expected to show it.
