# Z1053: After `--accept-loss`, rosters fork, and `roster fetch` calls the wrong branch up to date

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. Every disk was lost, and the backup was from before roster 1. The next move opened a second roster 1, and `roster fetch` called the first up to date.

## The cause

A validator read rosters only from its log, though its network folder had the proof. `fetch` passed over a chain that contradicted the saved one.

## The fix

Each load takes in the open rosters of the network folder, and peers learn them from there. So one validator's folder is enough. If no validator has the proof, the roster is part of the accepted loss. `fetch` then fails on the fork, and says what to do.

## What it cost

Nothing.

## Tests

`a_roster_that_one_folder_holds_outlives_the_loss_of_every_disk` in `cli/tests/anchor/leaving.rs`. No test has `fetch` meet a fork.
