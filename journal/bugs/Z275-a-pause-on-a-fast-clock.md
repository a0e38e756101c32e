# Z275: On a fast clock, a pause still uses up the time in which voters are asked

> 2027-01-03, `6248c10`. **Open.**

## How it showed

In the simulator, with seven validators, in an attack on the fix of [Z269](Z269-a-pause-before-a-peer-was-heard.md). Two voters of a payment rebooted on old disks, beside `f` liars, with clocks that were 10 s fast.
The third honest voter was out of their reach. After 12 s they were paused for 12 s, and it came into reach 1 s after they woke. They had joined without it by then, and **the money was spent twice.** With no pause it was not.

It also showed with clocks 4 s and 30 s fast, but not with clocks 1.9 s fast or slow, which is within the bound. It happens without the fix of Z269 too. `lantern recover` after a restore prevents it.

## The cause

A validator takes its fence from its own clock, and asks nobody until the rules' time has passed that fence. Its peers' clocks hold the rules' time back, so on a fast clock it begins to ask late.
But `awaits_voters_until`, in [`rejoin.rs`](../../crates/core/src/validator/rejoin.rs), is 10 s after the fence was taken, however late that is. Once it has passed, only the rules' time keeps the wait going, and that runs on during a pause.

## The fix

None has landed. One was built, and seems to work. In each tick, after `allow_for_pause`, while it is still too soon to ask for reports, it moves `awaits_voters_until` to at least `DOUBT_TIMEOUT` from now.

With it, the test below gave no second receipt, and the other 260 tests of `traps` passed. Of the 497 schedules of the attack on Z269, it mended all 12 that spent twice on a wrong clock, and made none worse.
It came too late for the full tests and an independent attack, so it was left out. It was not run on real processes, or on the simulator's random seeds.

## What it cost

Nothing, since nothing has changed.

## Tests

`nor_when_they_are_paused_on_fast_clocks`, in `traps/reboots.rs`, is expected to fail. It first runs the same schedule with no pause, which must give no second receipt.

## The independent attack

There is no fix to attack yet.
