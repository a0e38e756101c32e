# H16: `/ready` says 200 while the database's disk is full

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** On a full disk every new invoice got 503, and `/ready` said 200.

**Cause.** It only read the books.

**Fix.** Once the database has refused a write, `/ready` tries one of its own, until some write goes through.

**Cost.** None while all is well.

**Test.** `it_is_not_ready_while_its_database_takes_no_write`, in [`monitors.rs`](../../crates/merchant/tests/service/monitors.rs).
