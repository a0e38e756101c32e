# H10: After a restore, deposits move out of a past day under `dated=recorded`

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

Two instances, with logs in files. A period with 200 deposits ends, and is imported. The database is restored, and the instances start five seconds apart.
That period now has 143 deposits, and the next has the other 57 again. An importer counts those twice.

- **Promise:** N102, D96. merchants: "a past day never changes".
- **Cause:** while an instance is awaited, `crates/merchant/src/books/payments.rs:154` records deposits from the feed, dated now. When the other log comes, line 264 skips them as known, and drops their true `recorded_at`.
- **Script:** `h10_recorded_day_after_restore.py`. Two runs of two. With both instances up throughout, one run of two.
- **Control:** `CONTROL=1` restarts both, and restores nothing.
- **Fix:** when a log brings a known payment or payout, keep the earlier of the two times.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/services/h10_recorded_day_after_restore.py) shows it.
