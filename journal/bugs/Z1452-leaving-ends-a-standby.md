# Z1452: `anchor leave` on the old machine ends the standby that has taken over

> 2027-01-09, `d4ce3c25`. Rank 3. **Fixed.**

## How it showed

A model found it, as a tester of `d4ce3c25`. `lantern anchor leave` on the old machine ended the standby that had taken over.

## The cause

The command checked only its own store's lock.

## The fix

It watches the row, and refuses while that moves.

## What it cost

The command takes 2.5 s longer.

## Tests

`a_key_does_not_leave_a_row_that_another_process_moves` in `cli/tests/anchor/leaving.rs`.
