# Z269: A pause used up the time in which two old disks would have heard from a voter

> 2027-01-03, `c5926e7`. **Open.**

## How it showed

In the simulator, with seven validators, in an attack on the fix of [Z263](Z263-a-pause-used-up-the-wait.md). Two voters of a payment rebooted on old disks, beside `f` liars. The third honest voter was out of their reach for the first 4 s.
The two were then paused for 12 s, and it answered 2 s after they woke. They had joined without it by then, and **the money was spent twice.** With no pause it was not, nor when they had heard from that voter before the pause.

It happens without the fix of Z263 too. It is a case of [V1](V1-old-disk.md), and `lantern recover` after a restore prevents it.

## The cause

That fix allows for a pause only in the last 3 s of a doubt. The 10 s before them still run on during one. And those last 3 s are given only to a peer that has been heard from.

## The fix

There is none yet, and **none was tried:** it was found after the last changes to the code. One is likely possible: to allow for a pause in the first 10 s too.

## What it cost

Nothing.

## Tests

`nor_when_they_are_paused_before_they_have_heard_from_it`, in `traps/reboots.rs`, is expected to fail. It first checks that there is no second receipt with no pause.

## The independent attack

There is no fix to attack.
