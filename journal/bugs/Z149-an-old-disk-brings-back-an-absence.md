# Z149: An old disk brings back an absence that has ended

> 2027-01-02, `9912293`. **Fixed.**

## How it showed
Of two instances on PostgreSQL, the first had been called absent. It came back, and cancelled a payout. The second had only checked in. Then the database's memory was reverted, and the second's note of the absence was put back, as its old disk would do. The second did not wait for the first.

## The cause
Nobody waits for an instance while a log and the books have the same absence of it. A log keeps that in a file of its own, which neither the witness nor the tail covers. It is the twin of [Z119](Z119-an-old-disk-forgets-an-instance.md).

## The fix
What a log last noted of each absence, or of its end, is also kept in memory, beside the tail. A note on the disk that differs from it is deleted (`send_log.rs`). After a reboot, or if that folder had no room, [Z50](Z50-snapshot-of-the-whole-machine.md) applies as before.

## What it cost
One small file in memory for each instance that a log has seen to be absent.

## Tests
In `crates/merchant/tests/service/machines.rs`, `an_old_disk_does_not_bring_back_an_absence` failed before the fix, on PostgreSQL. `the_last_instance_to_run_needs_nobody_after_a_pause_or_a_kill` shows that a true absence still spares the wait.

## The independent attack
On PostgreSQL, a note in memory that was emptied cost only a wait for the other instance, and one that was deleted cost nothing. The absent instance's own note had the same flaw, which is [Z166](Z166-an-old-disk-forgets-a-return.md). It was found by reading, in the attack on [Z113](Z113-doubt-with-nothing-lost.md).
