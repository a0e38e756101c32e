# H9: A restore undoes `lantern merchant halt`

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

A model found it, as a tester of `619b9194`. With the log in files, the operator stopped the service, halted it, and restored the database. It started signing, and paid a suspect withdrawal.

## The cause

Only its instance writes to a log in files, so the command wrote to the books alone.

## The fix

The command first syncs a mark beside the logs, and notes its name in the books. Each check-in and heartbeat halts for a mark that the books have not noted. The heartbeat deletes it once the log says how signing stands.
Appending to the log itself was rejected, since the service may be running.

## What it cost

Each heartbeat lists one folder. Away from the service's machine, the command halts and then reports an error.

## Test

`a_halt_by_command_survives_a_restore_and_ends_when_it_is_resumed`, in [`damage.rs`](../../crates/merchant/tests/service/damage.rs).
