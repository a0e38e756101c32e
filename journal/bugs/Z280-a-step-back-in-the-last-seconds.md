# Z280: A step back of the clock used up the last 3 s of a doubt

> 2027-01-03, `0e1e95c`. **Fixed.**

## How it showed

In the simulator, with seven validators, in an attack on the fix of [Z275](Z275-a-pause-on-a-fast-clock.md). Two voters of a payment rebooted on old disks, beside `f` liars. The third honest voter rebooted too, and was out of reach from 4 s to 11.5 s.
At 10.3 s the old disks' clocks were set back by 10 s. They joined at 13 s without it, and once it was cut off again, **the money was spent twice.** With no step it was not, nor with a step of 4 s, nor with a step at 9.8 s, nor if only one of the two was set back.

It also showed when the other four clocks were set back instead. It happens without the fix of Z275 too. It is a case of [V1](V1-old-disk.md), and `lantern recover` after a restore prevents it.

## The cause

While the rules' time is too near its fence, or below it, a validator asks nobody for a report. The fix of Z275 then holds the wait for voters. But once it counts peers in doubt, its last 3 s ran on the steady clock, though it asked nobody.

## The fix

One line in `allow_for_fast_clock`, in `rejoin.rs`: while it is too soon to ask, the last 3 s begin again. No message or record changed.

## What it cost

By reading, nothing on right clocks. After such a step, a validator that lacks a report waits until it may ask again, and then up to 3 s.

## Tests

`old_disks_give_no_second_receipt_when_their_clocks_are_set_back_in_the_last_three_seconds`, in `traps/reboots.rs`, was expected to fail, and now passes unchanged. The two old disks do join in it. The case was not run on real processes.

## The independent attack

An independent model ran 420 schedules in the simulator, with the fix in and out. One, two, four or all clocks were set back by 1.9 s to a day, between 9.5 s and 12.7 s: for good, for a while, or again and again. The test above fails with the fix out. The fix stays.

- **Nothing newly spent twice.** Of 96 schedules with two old disks, 45 no longer do. 33 still do, and in each the old disks had joined before the third voter was back in reach, which is [the limit on recovery](../../docs/design.md#the-limit-on-recovery). So a step does not always begin the 3 s again: one of 4 s at 12.7 s did not, nor did one of the other four clocks then.
- **One new stall, for as long as the clock is wrong.** Seven reboot, one dies at 9 s, and at 12 s one, two or all clocks go back by a day and stay there. The six had all joined a second later, and now had not after a minute. The same step at 10.05 s stalled them before the fix too. Where the clocks were set right again, all joined within 6 s of that.
- **A clock that keeps falling back holds the doubt until it stops,** and one such clock is now enough, if a report is missing. A lasting step of 10 s cost up to 7 s more, and one of 1.9 s nothing.
- 162 of the schedules had four validators, and none of those changed.
