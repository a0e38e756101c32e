# Z1080: Resuming a restored machine after `merchant halt` pays twice

> 2027-01-09, `a7b1dd2f`. Rank 1. **Fixed.**

A model found it, as a tester of `a7b1dd2f`. A machine with `disk_never_goes_back` was restored, halted by command and resumed, as the guide says. A gateway then sent a run that it had kept, and a withdrawal of 2500 paid 5000.

## The cause

That setting silenced the missing witness, and the command noted no loss. So resuming opened no lane.

## The fix

A start that finds the command's mark does not rely on the setting. It judges the log as any other machine would.
Noting a loss at every halt by command was rejected: an emergency stop loses nothing. The books note the command too, so it counts from any machine, and also for a log that never had a witness.

## What it cost

A reserve, if such a machine was halted by command and only rebooted.

## Test

`resuming_opens_a_lane_if_a_trusted_disk_was_halted_by_command_after_a_boot` and the one before it, in [`damage.rs`](../../crates/merchant/tests/service/damage.rs).
