# Z263: A pause used up the time that two old disks give to a report

> 2027-01-03, `8c79882`. **Fixed.**

## How it showed

In the simulator, with seven validators, in an attack on the fix of [Z252](Z252-a-report-that-needs-a-checkpoint.md). Three honest voters of a payment rebooted, two of them on old disks. Those two were paused for 3 s, just as they began to take the word of peers in doubt.
When they woke, the third answered within half a second. But they had joined on each other's word by then, and **the money was spent twice.**

## The cause

The 3 s that a validator [waits for every peer](Z174-the-last-to-report.md) ran on while it was paused, and had asked nobody.

## The fix

A gap between two ticks now [counts for half a second at most](../../crates/core/src/validator/rejoin.rs) towards that wait. It always counts for that much, so the wait still ends, however slow the validator is.
By reading, six pauses in a row can therefore still use it up. That remains part of [V1](V1-old-disk.md).

## What it cost

After such a pause, a validator may vote up to 2.5 s later, and only if a peer that it has heard from does not report.

## Tests

`nor_when_the_old_disks_are_paused_while_they_wait`, in `traps/reboots.rs`, gave a second receipt before the fix. It ends with the first payment settled. The case was not run on real processes.

## The independent attack

Nobody has attacked it yet.
