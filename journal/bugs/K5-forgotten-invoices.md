# K5: A restored database forgets invoices that it acknowledged

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed
Every invoice opened since the backup got 404 for good.

## The cause
An invoice was only in the database.

## The fix
Invoices are in the send log, and come back with their payments ([M4](M4-restore-forgets-what-was-acknowledged.md)). A service with no `wallet` keeps its log in `send_logs`, which is beside a SQLite database by default. On PostgreSQL there is no default, since a log that vanished at each start would be awaited. `init` writes the setting, and settings that lack it are refused.

## What it cost
As for M4. A service on PostgreSQL with no `wallet` now needs a disk that lasts, and one more line in its settings before it is upgraded.

## Tests
In `crates/merchant/tests/service/restores.rs`: `all_that_was_acknowledged…`. `a_service_without_the_key_keeps_its_invoices_through_a_restore` too. `a_service_without_the_key_never_runs_without_a_send_log` is in `crates/cli/tests/merchant.rs`.

## The independent attack
The first fix let such a service run with no log, and forget. `lantern merchant` then refused that, but a program that built its `Config` by hand could still leave the log out, or name a wallet and not hand it over.
`Merchant::open` now refuses both: `settings_that_are_built_by_hand_cannot_leave_the_send_log_out`. Each of these tests fails with its fix taken out.
