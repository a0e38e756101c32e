# Z275: On a fast clock, a pause still used up the time in which voters are asked

> 2027-01-03, `6248c10`. **Fixed.**

## How it showed

In the simulator, with seven validators, in an attack on the fix of [Z269](Z269-a-pause-before-a-peer-was-heard.md). Two voters of a payment rebooted on old disks, beside `f` liars, with clocks that were 10 s fast.
The third honest voter was out of their reach. After 12 s they were paused for 12 s, and it came into reach 1 s after they woke. They had joined without it by then, and **the money was spent twice.** With no pause it was not.

It also showed with clocks 4 s and 30 s fast, but not with clocks 1.9 s fast or slow, which is within the bound. It happens without the fix of Z269 too. `lantern recover` after a restore prevents it.

## The cause

A validator takes its fence from its own clock, and asks nobody until the rules' time has passed that fence. Its peers' clocks hold the rules' time back, so on a fast clock it begins to ask late.
But `awaits_voters_until`, in [`rejoin.rs`](../../crates/core/src/validator/rejoin.rs), was 10 s after the fence was taken, however late it began to ask. Once that had passed, only the rules' time kept the wait going, and that runs on during a pause.

## The fix

While it is still too soon to ask for reports, each tick moves `awaits_voters_until` to at least 3 s from then. No message or record changed.
Of the 497 schedules of the attack on Z269, a trial of this rule mended all 12 that spent twice on a wrong clock, and made none worse.

## What it cost

By reading, nothing on a right clock. On a fast one, a pause can now add up to 3 s, as it does on a right one.

## Tests

`nor_when_they_are_paused_on_fast_clocks`, in `traps/reboots.rs`, was expected to fail, and now passes unchanged. The two old disks do join in it. The case was not run on real processes.

## The independent attack

Nobody has attacked it yet.
