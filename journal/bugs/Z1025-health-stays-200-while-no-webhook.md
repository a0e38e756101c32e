# Z1025: `/health` stays 200 while no webhook arrives, at a busy shop

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** An endpoint hung under 3,000 events. After 180 s none was delivered, and `/health` was 200.

**Cause.** It waited for five attempts at one event, and each retry queued behind the whole backlog.

**Fix.** It also fails once an event is a minute overdue, or has failed and is a minute old.

**Cost.** It fails for a while after an outage, until the backlog is delivered.

**Test.** `it_is_not_healthy_while_an_event_waits_behind_an_endpoint_that_hangs`, in [`monitors.rs`](../../crates/merchant/tests/service/monitors.rs).
