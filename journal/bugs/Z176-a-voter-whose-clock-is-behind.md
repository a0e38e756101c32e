# Z176: Two old disks did not wait for a voter whose clock was a little behind

> 2027-01-02, `dfcb2f3`. **Fixed.**

## How it showed

In the simulator, with seven validators, as an attack on [Z174](Z174-the-last-to-report.md). Two rebooted on old disks. The third honest voter of a payment never stopped, and both could reach it.
Its clock was 1.9 s behind, which is within the bound, and it was paused for 2.2 s. The two joined without its lock, and **the money was spent twice.** [V1](V1-old-disk.md)'s limit had promised that voter 3 s.

## The cause

A peer refuses a fence until its own clock is far enough past it. So a clock that is behind uses up as much as 2 of the 3 s that voters have. Z174's further wait was only for peers in doubt.

## The fix

That wait is now for every peer that has told the time since the fence was taken. It ends as before, after 3 s at most. A voter so has 4 to 6 s, and one that needs more is still missed, which is V1.

## What it cost

A peer that is in reach and cannot report, as while it recovers, now also holds up a reboot of many by 3 s. The longest wait is unchanged. A reboot that finds a quorum of voters never gets so far.

## Tests

`old_disks_give_no_second_receipt_when_the_other_voter_runs_on_with_a_slow_clock`, in `traps/reboots.rs`, gave a second receipt before the fix. It ends with the first payment settled.

## The independent attack

An independent model tried to make the wait endless, or to have it repeated, and could not. By reading, its start is set once for each fence, and nothing that a peer says can move it.
These runs of the simulator are not in CI. Seven validators took part, and with no fault all voted 10.7 s after rebooting together. Most faults were tried at five moments, from 5 to 12.9 s after the reboot. No real processes were run, and no new double spend was sought.

| Beside the reboot | When the other six voted |
|---|---|
| One had lost its disk, and was recovering | After 13.1 s |
| The same, on a clock a day ahead that was put right during the wait, so that it had to lower its fence | By 13.2 s, and that one by 19.2 s |
| One was recovering, and another's clock jumped a day ahead for a second, or 1.9 s back | By 14.1 s |
| One was recovering, and another was paused for 5 s, or rebooted again | By 17.9 s, and by 20 s |
| One rebooted every second, or its link came and went twice a second | By 13.1 s |
| One liar, of each of the 15 kinds | By 13.1 s |

With one wiped and another down before they had reported, the other five did not vote until the one that was down came back. That is not this wait: each needs five reports, and only four peers could give one.
