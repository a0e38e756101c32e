# Z281: Validators that reboot together on a fast clock do not vote once it is set

> 2027-01-03, `0e1e95c`. **Open.**

## How it showed

In the simulator, in an attack on the fix of [Z275](Z275-a-pause-on-a-fast-clock.md). All four validators rebooted on clocks that were a day fast, and were set after 8 s. Two minutes later they had not come back, though the runbook says that one minute is enough.
It also showed with three such clocks of four, but not with one. With all four 50 s fast, the wait was 50 s longer. It happens without the fix of Z275 too.

## The cause

By reading: the fast clocks confirm each other, so each validator takes a fence that is a day ahead, and stores it. It asks for no report until that time has passed. [V6](V6-fast-clock.md) takes such a fence again in a recovery, but not in a doubt.

## The fix

None was tried: it was found too late to change the code safely. No remedy by an operator was tried either.

## Tests

`a_reboot_of_all_on_fast_clocks_ends_once_they_are_set`, in `traps/reboots.rs`, is expected to fail. The case was not run on real processes.
