# O9: A full file system ends the process under load, where the guide says that it waits

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. Another program filled the file system for 10 s. Under load the validator exited with 1, and its unit did not restart it.

## The cause

A write that came before the pruner's next look got `ENOSPC`, which ended the process.

## The fix

A write that finds no room is tried again every 200 ms: the log, a blob, the checkpoint, or a step of a start. No vote leaves meanwhile, and `/ready` says `full`. Each try writes all of its bytes again, as a start would, so nothing rests on pages that the kernel may have dropped.
The tester's idea was an exit code for the unit to retry. That would reload the ledger every few seconds, and help only under systemd.

## What it cost

It still exits if its witness cannot be written, which is in memory, or at a limit on the size of its files, which no waiting lifts. So does a start that cannot make the store's folder or an anchored store's `home`.

## Tests

`a_validator_waits_for_room_on_a_full_file_system_and_gives_no_vote_meanwhile`.
