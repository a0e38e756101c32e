# Z272: One full disk that is behind keeps a rebooted network of four from voting

> 2027-01-03, `c5926e7`. **Fixed.**

**Since [recovery lost its timers](../decisions/recovery-without-timers.md), on 2027-01-08.** A validator in doubt reports once it has logged the asker's fence, and need not have caught up. The open test is a plain one. The rest of this page is from before.

## How it showed

An independent model found it while attacking the fix of [Z262](Z262-a-prompt-report-that-cannot-be-followed.md). All four validators reboot. One has a full disk, and lacks a payment that the others have settled.
**None of them votes until that one has room.** Among seven it takes two such disks, and one holds up only itself. No money is lost, and no answer is false. In the simulator it is the same without that fix.

On four real processes, with a budget of 1 MiB for one and turns of nearly an hour, all four still doubted after 35 s. With a larger budget and a restart of that one, a payment settled about 4 s later.

## The cause

By reading: a validator in doubt takes its fence only once it has followed the feeds of enough peers, and reports to others in doubt only after that. A full disk takes in no entry, so it never gets there.
To the others it is silent, and a reboot beside `f` silent validators is [K10](K10-lost-disk-beside-f-silent.md).

## The fix

None was built. It would change when a validator in doubt may report, on which safety rests.

Give the full one a larger `disk_budget_mib`, and room for it, and restart it. By reading, one that is only at its budget goes beyond it within a turn, 30 s by default ([Z12](Z12-leeway-beyond-the-budget.md)), which ends the wait too.

## What it cost

Nothing.

## Tests

`one_full_disk_that_is_behind_does_not_hold_up_a_reboot_of_all`, in `traps/reboots.rs`, is expected to fail. It first checks a disk with room, and that room ends the wait.

## The independent attack

There is no fix to attack.
