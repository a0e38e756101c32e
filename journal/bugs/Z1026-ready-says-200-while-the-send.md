# Z1026: `/ready` says 200 while the send log's disk hangs

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** One instance's syncs hung. It answered nothing for a minute, and its `/ready` said 200.

**Cause.** It skipped the log whenever a write held the lock.

**Fix.** It fails once a single write has held that for 8 s. Timing its own wait for the lock was rejected, since a long queue of quick writes would fail every instance at once.

**Cost.** None.

**Test.** `it_is_not_ready_while_its_send_log_hangs`, in [`monitors.rs`](../../crates/merchant/tests/service/monitors.rs).
