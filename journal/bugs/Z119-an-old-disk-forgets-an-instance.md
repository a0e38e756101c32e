# Z119: An old disk forgets a second instance, and denies its invoices

> 2027-01-02, `65a2811`. **Fixed.**

## How it showed
A second instance joined on PostgreSQL, and the first had logged no entry since. The first's disk and the database were put back to before that, with no reboot. An invoice that the second had made got 404.

## The cause
A log notes a new instance in a file of its own, which neither the witness nor the tail covers. So the log passed for whole, or for [wholly mended](Z113-doubt-with-nothing-lost.md), and nobody awaited the second.

## The fix
Each such note is also kept in memory, beside the tail, and a start reads both (`witness.rs`). After a reboot, or if that folder had no room, [Z50](Z50-snapshot-of-the-whole-machine.md) applies as before.

## What it cost
One empty file in memory for each instance that a log knows of.

## Tests
In `crates/merchant/tests/service/machines.rs`, `an_old_disk_does_not_forget_an_instance` failed before the fix, on PostgreSQL.

## The independent attack
On PostgreSQL, the second instance was retired before the old disk came back. It was awaited again, its invoice was not denied, and after a second retirement the service paid. It was found by the attack on Z113.
