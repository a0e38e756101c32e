# Z3113: The merchant's SQLite log never shrinks

> 2027-01-09, `806db036`. Rank 3. **Fixed.**

A model found it, by trying faults that other systems have had.

**How it showed.** After 5,000 writes beside one long read, such as a backup, `merchant.db-wal` stayed at 199 MiB, for books of 2 MiB.

**The cause and the fix.** SQLite reuses its log, and cuts it back only if `journal_size_limit` is set. That is now 64 MiB, which is twice the size at which it is checkpointed.

**Test.** `the_log_of_sqlite_shrinks_after_a_long_read`, in [`large_books.rs`](../../crates/merchant/tests/service/large_books.rs).
