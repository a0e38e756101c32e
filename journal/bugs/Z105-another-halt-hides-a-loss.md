# Z105: Another reason to halt hides a possible loss

> 2027-01-02, `dc35bdc`. **Fixed.**

## How it showed
A machine was restored from a snapshot, and rebooted. The treasury had been halted by hand, so a forgotten invoice got 404.

## The cause
The service told that a loss was still in doubt from the halt's reason. There is only one, and any later halt replaces it. A reboot also keeps an earlier one.

## The fix
The loss itself says that signing has been halted ever since, and only resuming ends that (`books/losses.rs`). So it also covers the halt for an awaited instance that was retired.
The log notes the loss too, apart from the reason. So it comes back if the database is restored again during the halt, and not once that was resumed.

## What it cost
Nothing.

## Tests
In `crates/merchant/tests/service/machines.rs`, `another_reason_to_halt_hides_no_loss` failed before the fix. `a_repeated_request_does_not_revive_a_cancelled_payout_after_a_second_restore` failed before the log had its note.

## The independent attack
It restored the database again, after a halt by hand, and got 404 on SQLite and on PostgreSQL. The note in the log mends that. A second attack found nothing, on either database: it gave the halted service an empty database, and restored twice after a retirement. On PostgreSQL it also restored under two running instances. The bug was found by the attack on [Z103](Z103-denying-what-may-be-forgotten.md).
