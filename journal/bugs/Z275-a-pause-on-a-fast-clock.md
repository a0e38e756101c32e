# Z275: On a fast clock, a pause still used up the time in which voters are asked

> 2027-01-03, `6248c10`. **Fixed.**

## How it showed

In the simulator, with seven validators, in an attack on the fix of [Z269](Z269-a-pause-before-a-peer-was-heard.md). Two voters of a payment rebooted on old disks, beside `f` liars, with clocks that were 10 s fast.
The third honest voter was out of their reach. After 12 s they were paused for 12 s, and it came into reach 1 s after they woke. They had joined without it by then, and **the money was spent twice.** With no pause it was not.

It also showed with clocks 4 s and 30 s fast, but not with clocks 1.9 s fast or slow, which is within the bound. It happens without the fix of Z269 too. `lantern recover` after a restore prevents it.

## The cause

A validator takes its fence from its own clock, and asks nobody until the rules' time has passed that fence. Its peers' clocks hold the rules' time back, so on a fast clock it begins to ask late.
But `awaits_voters_until`, in `rejoin.rs`, was 10 s after the fence was taken, however late it began to ask. Once that had passed, only the rules' time kept the wait going, and that runs on during a pause.

## The fix

While it is still too soon to ask for reports, each tick moves `awaits_voters_until` to at least 3 s from then. No message or record changed.
Of the 497 schedules of the attack on Z269, a trial of this rule mended all 12 that spent twice on a wrong clock, and made none worse.

## What it cost

Nothing while clocks are within the bound. On a fast one, a pause can now add up to 3 s, as it does on a right one. A clock that was set back adds 3 to 3.5 s once it is right again.
If clocks keep falling back to before the fence, at intervals of under 3 s, a reboot of all now waits until that stops.

## Tests

`old_disks_give_no_second_receipt_when_paused_on_fast_clocks`, in `traps/reboots.rs`, was expected to fail, and now passes unchanged. The two old disks do join in it. The case was not run on real processes.

## The independent attack

An independent model ran about 400 scripted schedules in the simulator, with this fix in and out. Clocks were fast, slow, or stepped either way by up to a day, with and without a pause. The other voter was heard from or not, in doubt or not, and stayed or left.
The test above fails with the fix out. The trial on 497 schedules was not repeated.

- **No schedule spends twice that did not before.** Of the 318 in which the old disks' clocks were free to step back, 29 no longer do. So the fix also mends a clock that is set back before the last 3 s.
- **Nobody stayed in doubt for good who did not before.** With steady clocks, whether right, 1.9 s off or 10 s fast, no join of 4 validators moved by more than 0.1 s. After one step back, it came up to 3.6 s later.
- **Clocks that step back again and again now hold a doubt.** All four fell back by a day for half a second, every 1.5 or 3 s, for a minute. They joined within 3 s of the end, where they had joined during it. Every 4.1 s cost only 4 s, and one such clock alone cost nothing.
  That is far outside the bound on clocks, so the fix stays. By reading, liars alone cannot do it, since they cannot take the rules' time below every honest clock.
- **Two older bugs showed,** with the fix in or out. A step back in the last 3 s could still spend twice ([Z280](Z280-a-step-back-in-the-last-seconds.md), since mended). And validators that all reboot on a clock that is a day fast do not come back once it is set ([Z281](Z281-all-reboot-on-a-fast-clock.md)).
