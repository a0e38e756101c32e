# K5: A restored database forgets invoices that it acknowledged

> 2027-01-02, `1fad841`. **Partly fixed.**

## How it showed
Every invoice opened since the backup got 404 for good.

## The cause
An invoice was only in the database.

## The fix
Invoices are in the send log, and come back with their payments ([M4](M4-restore-forgets-what-was-acknowledged.md)). A service with no `wallet` keeps its log in `send_logs`, which is beside a SQLite database by default. On PostgreSQL there is no default, since such a service has needed no disk until now, and a log that vanished at each start would be awaited. Without the setting, it still forgets them.

## What it cost
As for M4.

## Tests
In `crates/merchant/tests/service/restores.rs`: `all_that_was_acknowledged…`. `a_service_without_the_key_keeps_its_invoices_through_a_restore` too. `a_service_with_no_send_log_keeps_its_invoices_through_a_restore` is expected to fail.
