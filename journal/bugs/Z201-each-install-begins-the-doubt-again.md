# Z201: With checkpoints every few seconds, a rebooted validator may never vote

> 2027-01-03, `5dae763`. **Fixed.**

**Since [recovery lost its timers](../decisions/recovery-without-timers.md), on 2027-01-08.** The fence of a doubt is handed to the validator that is loaded after an install, so its wait does not begin again. Both open tests are plain ones. The rest of this page is from before.

## How it showed

In the run of [Z200](Z200-power-cuts-in-quick-succession.md), checkpoints came every 4 s. Validator 0 started at second 41, installed five of them, and still doubted at 65, when it lost power again.
Its last start took 34 s to vote. In the simulator, with a checkpoint every 3 s, it still doubts after 30 s. Nothing is lost, and no answer is wrong, but meanwhile it counts as one of the `f`.

## The cause

A validator in doubt takes no part in checkpoints, so it downloads its peers' when its log grows large. If it lacks any transfer of one, it installs that and loads again. That forgets the fence of its doubt.
It takes a new one, and must wait 2Δ + W, which is 7 s by default, before it may ask for reports. If the next install comes sooner, it never asks.

Real processes showed a second way there. It gets no certificates from gateways, so it fetches each entry a moment late. If the state is small, even that lag makes it seem far enough behind to download.

By default, checkpoints are 30 s apart or more. By reading, an install then costs those 7 s once.

## The fix

There is none. **One was made, in `5dae763`, and undone.** For up to 32 s, a validator in doubt put off any download that it could do without. Both tests below passed.
Four real validators made a checkpoint every 2 s under load, and one that was rebooted voted after 14 to 17 s, all six times. Without it, two of three had not after 45 s.

But an early download can be what lets an old disk hear of a lock in time, so that fix [let money be spent twice](Z261-a-download-that-was-put-off.md) where it had not been. A delay is the lesser harm.
To carry the fence across the load may be better. That has not been tried.

Keep `checkpoint_turn_ms` in the genesis well above 2Δ + W, as it is by default.

## What it cost

Nothing.

## Tests

In `crates/sim/tests/traps/reboots.rs`, `a_reboot_ends_though_checkpoints_come_every_few_seconds` and `a_reboot_ends_though_the_validator_seems_far_behind_each_checkpoint` are expected to fail. Before it does, the first checks that the validator votes once the payments stop.
`the_log_of_a_long_doubt_stays_bounded` passes, and any fix must keep it so.

## The independent attack

Two independent models attacked the fix. The first found that it made [Z252](Z252-a-report-that-needs-a-checkpoint.md) easier to reach. The second found [Z261](Z261-a-download-that-was-put-off.md), and undid it.
