# Z269: A pause used up the time in which two old disks would have heard from a voter

> 2027-01-03, `c5926e7`. **Fixed.**

## How it showed

In the simulator, with seven validators, in an attack on the fix of [Z263](Z263-a-pause-used-up-the-wait.md). Two voters of a payment rebooted on old disks, beside `f` liars. The third honest voter was out of their reach for the first 4 s.
The two were then paused for 12 s, and it answered 2 s after they woke. They had joined without it by then, and **the money was spent twice.** With no pause it was not, nor when they had heard from that voter before the pause.

It happens without the fix of Z263 too. It is a case of [V1](V1-old-disk.md), and `lantern recover` after a restore prevents it.

## The cause

That fix allowed for a pause only in the last 3 s of a doubt. The 10 s before them still ran on during one. And those last 3 s are given only to a peer that has been heard from.

## The fix

Peers are asked only in the last 3 of those 10 s. So [a pause now gives back](../../crates/core/src/validator/rejoin.rs) what it took of those 3 s, less half a second. It only ever waits longer than before. No message or record changed.

## What it cost

After a pause or a stall of over half a second, a reboot that no quorum of voters answers takes up to 3 s longer. One that stalls again and again needs up to six more ticks.

## Tests

`nor_when_they_are_paused_before_they_have_heard_from_it`, in `traps/reboots.rs`, was expected to fail, and now passes unchanged. The two old disks do join in it. The case was not run on real processes.

## The independent attack

Nobody has attacked it yet.
