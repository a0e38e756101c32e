# Z7772: A running shop no longer migrates restored books of 0.3.0

> 2027-01-10, `889ce4f8`. Rank 2. **Fixed.**

**Found by** a model, as a tester of the day's changes to the shop.

**How it showed.** After an upgrade, the backup was restored under a running shop, which answered 503 until a restart.

**The cause.** `355b10a5` took the migration out of `open_totals`, and gave it to only one of two callers. The test that shows it does nothing on SQLite, and PostgreSQL's suite had not been run. It never was in a release.

**The fix.** `migrate_again` migrates.

**What it cost.** Nothing.

**Its test** is `older_books_that_are_restored_under_running_instances_are_migrated`, which `scripts/test-postgres` runs.
