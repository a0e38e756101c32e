# Z1053: After `--accept-loss`, rosters fork, and `roster fetch` calls the wrong branch up to date

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

**What happens.** Roster 1 is open, and is in every validator's `rosters.json`. All disks are lost, and the backup is from before it. The validators come back on roster 0. The next move opens a second roster 1, with another id, and no command objects.
The running gateway never finds the validator that it moves: "3 of 4 validators vote". `roster fetch` says "up to date with roster 1", and leaves the dead address. By reading, a version that a roster raised falls too.

**Promise.** D119 (rosters never fork), D120, N29. The runbook gives up only what "only the lost disks knew", and here every folder had the proof.

**Cause.** A validator does not take up the chain in its `rosters.json`. `Survey::take` starts from `Rosters::new`, so `draft` and `approve` ignore it too (crates/cli/src/roster/survey.rs). `fetch` passes over a chain that contradicts the saved one (roster.rs, `learn_all`).

Control: with a backup from after the roster, the next is 2, and all four are found.

**The tester's idea for a fix.** Have validators and commands start from the saved chain. Fail on a fork.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/operators/z1053_rosters_fork_after_accepted_loss.sh) shows it.
