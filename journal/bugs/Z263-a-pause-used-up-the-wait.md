# Z263: A pause used up the time that two old disks give to a report

> 2027-01-03, `8c79882`. **Fixed.**

## How it showed

In the simulator, with seven validators, in an attack on the fix of [Z252](Z252-a-report-that-needs-a-checkpoint.md). Three honest voters of a payment rebooted, two of them on old disks. Those two were paused for 3 s, just as they began to take the word of peers in doubt.
When they woke, the third answered within half a second. But they had joined on each other's word by then, and **the money was spent twice.**

## The cause

The 3 s that a validator [waits for every peer](Z174-the-last-to-report.md) ran on while it was paused, and had asked nobody.

## The fix

A gap between two ticks now counts for half a second at most towards that wait. It always counts for that much, so the wait still ends, however slow the validator is.
By reading, six pauses in a row can therefore still use it up. That remains part of [V1](V1-old-disk.md).

## What it cost

After such a pause, a validator may vote up to 2.5 s later, and only if a peer that it has heard from does not report.
One that is paused again and again then waits for up to six gaps: with gaps of 10 s, 60 s where it took 20.

## Tests

`old_disks_give_no_second_receipt_when_paused_while_they_wait`, in `traps/reboots.rs`, gave a second receipt before the fix. It ends with the first payment settled. The case was not run on real processes.

## The independent attack

An independent model ran scripted schedules in the simulator, with this fix in and out. No real process was run.

- **None of 84 schedules spent twice that did not under the rules of `3287250`,** and four no longer did. They varied when the old disks were paused, how long and how often, and how late the other voter was. By reading, the fix can only put off a join.
- **A pause earlier in the doubt was not allowed for,** and could still let money be spent twice. That is mended, as [Z269](Z269-a-pause-before-a-peer-was-heard.md).
- Seven pauses in a row used up the wait, as expected.
- **A starved validator always joined.** It ran for 30 or 200 ms at a time, between gaps of 0.4 to 10 s. If every peer reported, it was no later than before. Beside a liar that never reported, it took up to six gaps.
