# M1: On SQLite, a lost or renamed send log goes unnoticed

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed
After a restore with the wallet made from its phrase, a cancelled payout was paid. With the instance's name changed, a slot was signed twice.

## The cause
SQLite has no lineage, so every old instance counted as checked in. A log was opened only by its name.

## The fix
At each start on SQLite, every log in the wallet's folder is copied back, and any other instance is awaited. On both databases, a log whose files are copies halts the treasury: the log notes when its `id` file was made, which copying cannot keep. A snapshot of the disk does keep it, and is left to the witness: [Z50](Z50-snapshot-of-the-whole-machine.md).

## What it cost
After losing a log, the operator must retire its instance, and resume. Moving the wallet's folder to another disk halts once.

## Tests
In `crates/merchant/tests/service/restores.rs`: `a_send_log_that_is_lost_is_waited_for`, `a_send_log_under_another_name_is_not_overlooked` and `a_send_log_that_is_copied_back…`.

## The independent attack
On SQLite, with real processes, the service went on paying and expiring invoices under a new host name at each start, with its wallet's folder renamed, and with a dead gateway first in its list. None of those halted it.

A lost log was still awaited after a restart, beside an instance with a new name, and after a second restore. Retiring it halted each time, the halt outlasted a restart, and nothing was sent. That held on both databases.
