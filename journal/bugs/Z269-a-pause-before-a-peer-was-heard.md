# Z269: A pause used up the time in which two old disks would have heard from a voter

> 2027-01-03, `c5926e7`. **Fixed.**

## How it showed

In the simulator, with seven validators, in an attack on the fix of [Z263](Z263-a-pause-used-up-the-wait.md). Two voters of a payment rebooted on old disks, beside `f` liars. The third honest voter was out of their reach for the first 4 s.
The two were then paused for 12 s, and it answered 2 s after they woke. They had joined without it by then, and **the money was spent twice.** With no pause it was not, nor when they had heard from that voter before the pause.

It happens without the fix of Z263 too. It is a case of [V1](V1-old-disk.md), and `lantern recover` after a restore prevents it.

## The cause

That fix allowed for a pause only in the last 3 s of a doubt. The 10 s before them still ran on during one. And those last 3 s are given only to a peer that has been heard from.

## The fix

Peers are asked only in the last 3 of those 10 s. So a pause now gives back what it took of those 3 s, less half a second. That wait never ends sooner than it did. No message or record changed.
This holds for a validator whose clock is within the bound. A faster one needed a fix of its own: [Z275](Z275-a-pause-on-a-fast-clock.md).

## What it cost

After a pause or a stall of over half a second, a reboot that no quorum of voters answers takes up to 3 s longer. It is up to 6 s if a peer is first heard from in that time, and gives no report.
One that stalls again and again needs up to six more ticks.

## Tests

`old_disks_give_no_second_receipt_when_paused_before_they_hear_from_the_other_voter`, in `traps/reboots.rs`, was expected to fail, and now passes unchanged. The two old disks do join in it. The case was not run on real processes.

## The independent attack

An independent model ran 497 scripted schedules in the simulator, with this fix in and out. They varied when the old disks were paused and for how long, their clocks, how late the other voter was, and whether it doubted too, or left again.
The test above fails with the fix out.

- **93 schedules no longer spend twice, and 22 do that did not.** All 22 are within [the stated limit](../../docs/design.md#the-limit-on-recovery), so the fix stays:
  - In 15 the other voter was in doubt too, and was cut off 1.5 to 2.5 s after the old disks woke, before its turn to be asked. The pause used to bring that turn forward. With no pause, all of them spend twice either way.
  - In 7 it had been out of reach for over 9.2 s, and the pause took the rest of the 10 s. Without the fix the join happened to come later. In the one that was traced, a request had met `Busy`. Most pauses that began as late spent twice either way.
- **With right clocks, no pause cost more than its half second.** A voter that came into reach by 9.5 s, counted so, and stayed, was never missed. Pauses lasted from 0.45 to 12 s.
- **On clocks that are fast beyond the bound, a pause still used up the wait,** and money was spent twice. That is mended, as [Z275](Z275-a-pause-on-a-fast-clock.md).
- **A starved validator always joined,** in 48 more schedules. It ran for 30 or 200 ms at a time, between gaps of up to 10 s. Alone, it took one more gap at most. When all were starved it took up to six more: with gaps of 10 s, 91 s where it took 31.
- **The tests on real processes keep their margin.** Those of `validator/reboots.rs`, `validator/disks.rs` and `localnet.rs` passed four times each, under load. A whole run of the first two took 33 to 41 s, and each wait for a reboot in them may take 90 s. No real process was paused in doubt for this attack.
