# Z111: Rebooting both instances halts the treasury, although PostgreSQL ran on

> 2027-01-02, `dc35bdc`. **Fixed.**

## How it showed
Two real instances were stopped, lost their witnesses, and were started. The treasury halted for a reboot, which the guide says it does not when PostgreSQL ran on elsewhere.

## The cause
The first to start awaited the second, by overwriting the lineage in its row. That lineage was the second's proof that the server had run since before its reboot.

## The fix
An instance that is awaited only as a precaution keeps its lineage within the mark (`books/absences.rs`). One that is awaited because the books were seen to go back does not.

## What it cost
Nothing.

## Tests
In `crates/merchant/tests/service/machines.rs`, `a_reboot_of_both_machines_needs_nobody_unless_the_database_restarted_too` failed before the fix. It also shows the halt if the database was restarted too.

## The independent attack
Its real case was run again by another, on books that came from `8fbde3f` and from `8379158`, and held. It was found by [following the guide](../runs/the-merchant-service-in-ordinary-use.md).
