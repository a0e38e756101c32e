# M5: After a failover the feed skips the deposits that the database forgot

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed
After a restore under a running, busy service, a deposit was never recorded again, and `/health` said ok.

## The cause
The feed kept its cursor in memory, and wrote it over the restored one.

## The fix
Payments come back from the send log ([M4](M4-restore-forgets-what-was-acknowledged.md)). Each check-in also begins a new era, with the books in doubt, and a feed that began in another era starts again from the stored cursor. That covers a service with no log.

## What it cost
Feeds reconnect whenever any instance checks in.

## Tests
In `crates/merchant/tests/service/restores.rs`: `the_feed_goes_back_with_the_database`, with and without a key.

## The independent attack
Two busy instances with no send log had their tables put back five times while they ran, with and without a new lineage. Every deposit came back each time, on both databases.
