# Z105: Another reason to halt hides a possible loss

> 2027-01-02, `51f564e`. **Fixed.**

## How it showed
A machine was restored from a snapshot, and rebooted. The treasury had been halted by hand, so a forgotten invoice got 404.

## The cause
The service told that a loss was still in doubt from the halt's reason. There is only one, and any later halt replaces it. A reboot also keeps an earlier one.

## The fix
The loss itself says that signing has been halted ever since, and only resuming ends that (`books/losses.rs`). So it also covers the halt for an awaited instance that was retired.
If the database is restored again during the halt, the log brings a possible loss back, but only if the halt's last reason is that loss.

## What it cost
Nothing.

## Tests
In `crates/merchant/tests/service/machines.rs`, `another_reason_to_halt_hides_no_loss` failed before the fix. No test covers the second restore.

## The independent attack
None yet. It was found by the attack on [Z103](Z103-denying-what-may-be-forgotten.md).
