# Z201: With checkpoints every few seconds, a rebooted validator may never vote

> 2027-01-02, `f595b9b`. **Open.**

## How it showed

In the run of [Z200](Z200-power-cuts-in-quick-succession.md), checkpoints came every 4 s. Validator 0 started at second 41, installed five of them, and still doubted at 65, when it lost power again.
Its last start took 34 s to vote. In the simulator, with a checkpoint every 3 s, it still doubts after 30 s. Nothing is lost, and no answer is wrong, but meanwhile it counts as one of the `f`.

## The cause

A validator in doubt takes no part in checkpoints, so it downloads its peers' when its log grows large. If it lacks any transfer of one, it installs that and loads again. That forgets the fence of its doubt.
It takes a new one, and must wait 2Δ + W, which is 7 s by default, before it may ask for reports. If the next install comes sooner, it never asks.

By default, checkpoints are 30 s apart or more. By reading, an install then costs those 7 s once.

## The fix

There is none yet. In a trial, a validator that had fenced in doubt did not download merely because its log was large. The test below then passed, and so did the other 40 in its file.
It was not kept: it lets the log of a long doubt grow until the disk is nearly full, and no time was left to run that on real processes or to have it attacked. To carry the fence across the load may be better.

Keep `checkpoint_turn_ms` in the genesis well above 2Δ + W, as it is by default.

## What it cost

Nothing.

## Tests

`a_reboot_ends_though_checkpoints_come_every_few_seconds`, in `crates/sim/tests/traps/reboots.rs`, is expected to fail. Before it does, it checks that the validator votes once the payments stop.

## The independent attack

There is no fix to attack.
