# Z112: After a dump from before the upgrade is restored, the service cannot start

> 2027-01-02, `dc35bdc`. **Fixed.**

## How it showed
Books of `8fbde3f` on PostgreSQL were dumped and upgraded. That dump was then restored with `pg_restore --clean`. Each start failed: `relation "last_entries" already exists`.

## The cause
The restore drops only the tables that its dump has. So two tables of version 5 stayed, and the upgrade could not make them again.

## The fix
The upgrade drops them first (`migrations/5-recall.sql`). A service that runs during such a restore refuses the old version, and upgrades it at its next start.

## What it cost
Nothing.

## Tests
In `crates/merchant/tests/service/office.rs`, `a_dump_from_before_the_upgrade_can_be_restored_over_the_upgraded_books` failed before the fix.

## The independent attack
Its real case was run again by another, with dumps of `8fbde3f` and of `8379158`, on both databases, and held. It was found by [following the guide](../runs/the-merchant-service-in-ordinary-use.md).
