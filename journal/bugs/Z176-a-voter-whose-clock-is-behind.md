# Z176: Two old disks did not wait for a voter whose clock was a little behind

> 2027-01-02, `dfcb2f3`. **Fixed.**

## How it showed

In the simulator, with seven validators, as an attack on [Z174](Z174-the-last-to-report.md). Two rebooted on old disks. The third honest voter of a payment never stopped, and both could reach it.
Its clock was 1.9 s behind, which is within the bound, and it was paused for 2.2 s. The two joined without its lock, and **the money was spent twice.** [V1](V1-old-disk.md)'s limit had promised that voter 3 s.

## The cause

A peer refuses a fence until its own clock is far enough past it. So a clock that is behind uses up as much as 2 of the 3 s that voters have. Z174's further wait was only for peers in doubt.

## The fix

That [wait](../../crates/core/src/validator/rejoin.rs) is now for every peer that has told the time since the fence was taken. It ends as before, after 3 s at most. A voter so has 4 to 6 s, and one that needs more is still missed, which is V1.

## What it cost

A peer that is in reach and cannot report, as while it recovers, now also holds up a reboot of many by 3 s. The longest wait is unchanged. A reboot that finds a quorum of voters never gets so far.

## Tests

`nor_when_the_other_voter_never_stopped_and_its_clock_is_a_little_behind`, in `traps/reboots.rs`, gave a second receipt before the fix. It ends with the first payment settled.

## The independent attack

Nobody has attacked it yet.
