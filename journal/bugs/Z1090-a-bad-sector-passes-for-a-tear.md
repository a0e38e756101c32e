# Z1090: One bad sector passed for a torn record

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

A model found it, as a tester of [O18](O18-recover-empties-a-backup.md)'s fix. In a backup, 512 bad bytes covered one record's length and reached the next. `recover` filed 428 whole records as torn, and `--accept-loss` gave them up without refusing.

The search for whole records looked only for the next index. It now works out from each checksum which index would fit. Any but the next must be followed by a record or by the end of the file, since one may fit by chance. So a single whole record between such damage and a torn end is still missed.

Only a cut does this work. The test is `a_bad_sector_before_whole_records_is_no_tear`.
