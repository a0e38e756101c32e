# Z1063: A process whose disk hung kept its standby's callers

> 2027-01-09, `820d1587`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of the fixes to `619b9194`. Syncs hung, and a standby took over at the key's second address. Once another validator stopped, no payment went through until the old process was killed.

## The cause

The fix of A13 turned callers away only after a request to the anchor. With no durable round, none is made.

## The fix

While the anchor's thread waits for a round, it looks each second whether the process is stuck, as `/health` does. If so it turns callers away, until the anchor next answers.

## What it cost

After a sync of more than 10 s, an anchored validator's callers must dial again.

## Tests

`a_process_turns_its_callers_away_while_its_disk_hangs` in `crates/cli/tests/anchor/faults.rs`.
