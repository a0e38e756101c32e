# Z1025: `/health` stays 200 while no webhook arrives, at a busy shop

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

The shop's endpoint hangs while 3,000 withdrawals are confirmed. After 180 s, none of 3,001 events is delivered. `/health` is 200, and `webhooks_failing` is 0, which is all that the shipped alert reads.
By arithmetic that lasts about 12 minutes for this backlog, and hours or days at a steady 100 events a second.

- **Promise:** D68 (no webhook is held up), D156. The guide's "failed five times" describes the cause.
- **Cause:** `crates/merchant/src/webhooks.rs:63` wants five attempts at one event. A hung endpoint takes 256 attempts in 15 s, and each retry queues behind the whole backlog. Events that are over a minute overdue are left out too.
- **Script:** `z1025_health_while_no_webhook_arrives.py`. **Control:** 10 withdrawals, and it fails after 98 s.
- **Fix:** fail when any event has been due for over a minute.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/services/z1025_health_while_no_webhook_arrives.py) shows it. CI does not play that.
