# Z168: A restore forgets what was counted twice, and expires an invoice that was paid in time

> 2027-01-02, `f38c1b5`. **Fixed.**

## How it showed
The feed had shown a shop's old payments. An invoice was paid in time while the service was down, and the database was restored from before those payments. The invoice expired.

## The cause
The send log brought back the old payments, but not that the opening balance holds them too. That sum passed for the unseen payment. It is the twin of [Z145](Z145-a-new-opening-balance-expires-an-invoice.md).

## The fix
The log notes that sum whenever it changes, with the opening balance that it belongs to. Copying the log back restores it (`books/reconciling.rs`).

## What it cost
The log's entries have a new optional field, `opening`. It is written a few times in a shop's life.

## Tests
In `crates/merchant/tests/service/missing.rs`, `a_backup_from_before_the_feed_showed_the_opening_balance_expires_no_paid_invoice` failed before the fix, on both databases.

## The independent attack
It was found by the attack on Z145. An independent model then gave two instances on PostgreSQL different opening balances, and restored the database four times, with them stopped and with them running.
Each time the balance was right five seconds later, and nothing was missing. No invoice was overdue in those runs. The books take the setting of whichever instance last starts or copies back such an entry, so change it on every instance.
