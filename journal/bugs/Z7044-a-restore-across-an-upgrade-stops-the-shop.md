# Z7044: A restore across an upgrade stops the shop

> 2027-01-10, `6b8a55a2`. Rank 2. **Fixed.**

**Found by** a model, as tester.

**How it showed.** The backup from before an upgrade was restored in one transaction, while the new release ran. Every instance answered 503 until it was restarted.

**The cause.** Only a start migrated the books.

**The fix.** Whenever PostgreSQL's lineage changes, each instance migrates older books, and gives up its connections, whose prepared statements may be for the older tables.

**What it cost.** One small query a second, on PostgreSQL.

**Its test** is `older_books_that_are_restored_under_running_instances_are_migrated`, in [`screened_books.rs`](../../crates/merchant/tests/service/screened_books.rs).
