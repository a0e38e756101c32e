# Z166: An old disk forgets that its instance has come back from an absence

> 2027-01-02, `f38c1b5`. **Fixed.**

## How it showed
Of two instances on PostgreSQL, the first had been called absent. It came back while the second was down, and then its disk was put back, with no reboot. It acknowledged a deposit link. The second's log still had the absence, so after a revert of the database's memory it would not have waited for that link.

## The cause
An instance that returns must acknowledge nothing until the others have checked in. It keeps that in the file `returned`, which neither the witness nor the tail covers. It is the twin of [Z149](Z149-an-old-disk-brings-back-an-absence.md).

## The fix
That note is also kept in memory, beside the tail, and a start reads both (`witness.rs`). After a reboot, or if that folder had no room, [Z50](Z50-snapshot-of-the-whole-machine.md) applies as before.

## What it cost
One empty file in memory, until the others have checked in.

## Tests
In `crates/merchant/tests/service/machines.rs`, `an_old_disk_does_not_forget_a_return` failed before the fix, on PostgreSQL.

## The independent attack
An independent model read the fix, found nothing, and ran only its test. It was found by the attack on Z149.
