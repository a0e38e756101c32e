# Z7620: Behind PgBouncer, an upgraded shop exits at each start, once for each pooled connection

> 2027-01-10, `7632d766`. Rank 3. **Fixed.**

**Found by** a model, as a tester.

**How it showed.** 0.3.0 was stopped, and 0.4.0 started. It exited with "cached plan must not change result type", up to 17 times.

**The cause.** The migration adds columns, and both releases send the same text for `SELECT *`. PgBouncer reuses what it has prepared for that text.

**The fix.** Each statement begins with the books' version, as a comment. The one that reads that version, from tables of any shape, is not prepared. It costs nothing.

**Tested by** `no_statement_for_all_columns_is_prepared_as_an_earlier_version_did`, in [`costs.rs`](../../crates/merchant/tests/service/costs.rs), which failed without the fix. CI has no such PgBouncer, so that looks at what is sent. The tester's script, which has one, no longer shows the bug.
